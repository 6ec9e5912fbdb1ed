"""Has Spark write Delta tables with generated partitions, in a session in Berlin. Usage: spark_generated.py FOLDER

For each table it prints how many rows a filter misses in that zone, and how many in UTC.
"""

import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from pyspark.sql import SparkSession  # type: ignore[import-not-found]
from spark_tables import session

# In Berlin, the first instant lies in the next year, and the other two share the hour that autumn repeats.
ROWS = """SELECT id, ts, ts::DATE AS day, ts::TIMESTAMP_NTZ AS clock, text, struct(ts AS `a-b`) AS nest FROM VALUES
  (1L, TIMESTAMP '2023-12-31 23:30:00Z', 'é😀ab'), (2L, TIMESTAMP '2024-10-27 00:30:00Z', ''),
  (3L, TIMESTAMP '2024-10-27 01:30:00Z', 'x'), (4L, NULL, NULL) AS rows(id, ts, text)"""

EXPRESSIONS = {
    "days": ["CAST(ts AS DATE)", "date(TS)", "to_date(nest.`a-b`)", "trunc(ts, 'quarter')"],
    "parts": ["YEAR(ts)", "MONTH(CAST(ts AS DATE))", "DAY(ts)", "HOUR(ts)", "date_format(ts, 'yyyy-MM-dd-HH')"],
    "hours": ["date_trunc('HOUR', ts)"],
    "instants": ["date_trunc('DAY', ts)", "date_trunc('week', ts)", "date_trunc('MM', day)"],
    "zoneless": ["year(day)", "date_format(day, 'yyyy-MM')", "CAST(clock AS DATE)", "substring(text, 2, 2)", "id"],
    "opaque": ["id % 2", "date_format(ts, 'yyyyMMdd')", "year(ts)*100+month(ts)", "quarter(ts)"],
    "unused": ["dayofweek(ts)", "dayofyear(ts)", "weekday(ts)", "id div 2", "date_format(ts, 'yyyy-MM-dd HH')"],
}


def write(spark: SparkSession, folder: Path, name: str) -> None:
    rows = spark.sql(ROWS)
    tables = spark._jvm.io.delta.tables.DeltaTable
    table = tables.create(spark._jsparkSession).location(str(folder / name)).addColumns(rows._jdf.schema())
    names = spark._sc._gateway.new_array(spark._jvm.String, len(EXPRESSIONS[name]))
    for index, expression in enumerate(EXPRESSIONS[name]):
        names[index] = f"p{index}"
        column = tables.columnBuilder(spark._jsparkSession, names[index]).generatedAlwaysAs(expression)
        table.addColumn(column.dataType(rows.selectExpr(expression).dtypes[0][1]).build())
    table.partitionedBy(names).execute()
    rows.write.format("delta").mode("append").save(str(folder / name))


def missed(spark: SparkSession, table: Path, zone: str) -> int:
    spark.conf.set("spark.sql.session.timeZone", zone)
    first = "id = 1 AND ts = TIMESTAMP '2023-12-31 23:30:00Z' AND day = DATE '2024-01-01' AND text = 'é😀ab'"
    third = "id = 3 AND ts = TIMESTAMP '2024-10-27 01:30:00Z'"
    return sum(spark.sql(f"SELECT id FROM delta.`{table}` WHERE {row}").isEmpty() for row in (first, third))


def main() -> None:
    folder = Path(sys.argv[1])
    spark = session(folder)
    spark.conf.set("spark.sql.session.timeZone", "Europe/Berlin")
    with ThreadPoolExecutor() as pool:
        list(pool.map(partial(write, spark, folder), EXPRESSIONS))
    for name in EXPRESSIONS:
        print(name, missed(spark, folder / name, "Europe/Berlin"), missed(spark, folder / name, "UTC"))
    spark.stop()


if __name__ == "__main__":
    main()
