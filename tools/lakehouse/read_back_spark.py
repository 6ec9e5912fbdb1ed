"""Has Spark write or read the tables of read_back_cases.py. Usage: read_back_spark.py FOLDER write|read"""

import json
import shutil
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pyarrow as pa  # type: ignore[import-not-found]
import read_back_cases as cases
from pyspark.sql import DataFrame, SparkSession, functions  # type: ignore[import-not-found]
from read_back_histories import HISTORIES
from spark_tables import session

LOAD = "CREATE TABLE {t} USING {f} AS SELECT * FROM {s}"
REWRITE = "INSERT OVERWRITE {t} SELECT * FROM {t}"
UUIDS = "INSERT INTO {t} SELECT /*+ COALESCE(1) */ * FROM VALUES " + ", ".join(
    f"({row}, '{value}')" for row, value in enumerate(cases.ODD_VALUES["any_uuid"].to_pylist())
)

# Tables that take a setting, and the cures that refusals name: their values, and the statements that make them.
STORIES = {
    "delta__spark__lz4": ("string", ["SET spark.sql.parquet.compression.codec = lz4", LOAD]),
    "iceberg__spark__lz4": ("string", ["SET `spark.sql.iceberg.compression-codec` = lz4", LOAD]),
    "delta__spark__legacy_list": ("list", ["SET spark.sql.parquet.writeLegacyFormat = true", LOAD]),
    "delta__spark__two_level_list": (
        "full_list",
        [
            "SET spark.sql.parquet.writeLegacyFormat = true",
            "INSERT OVERWRITE DIRECTORY '{p}' USING parquet SELECT id, array(id, 7L) AS v FROM range(0, 3, 1, 1)",
            "CONVERT TO DELTA parquet.`{p}`",
        ],
    ),
    "iceberg__spark__two_level_list": (
        "full_list",
        [
            "CREATE TABLE {t} (id BIGINT, v ARRAY<BIGINT>) USING iceberg",
            "SET spark.sql.parquet.writeLegacyFormat = true",
            "INSERT OVERWRITE DIRECTORY '{p}/data' USING parquet SELECT id, array(id, 7L) AS v FROM range(0, 3, 1, 1)",
            "CALL ice.system.add_files('{t}', '`parquet`.`{p}/data`')",
        ],
    ),
    "delta__spark__legacy_calendar": ("old_date", ["SET spark.sql.parquet.datetimeRebaseModeInWrite = LEGACY", LOAD]),
    "delta__spark__cured_last_day": (
        "last_day",
        [LOAD, "SET spark.sql.parquet.outputTimestampType = TIMESTAMP_MICROS", REWRITE],
    ),
    "delta__spark__cured_nan": (
        "nan",
        [LOAD, "ALTER TABLE {t} SET TBLPROPERTIES ('delta.dataSkippingStatsColumns' = 'id')", REWRITE],
    ),
    "iceberg__spark__signed_uuid": ("any_uuid", [UUIDS]),
    "iceberg__spark__signed_uuid_partition": ("any_uuid", ["ALTER TABLE {t} ADD PARTITION FIELD v", UUIDS]),
    "iceberg__spark__cured_uuid": (
        "any_uuid",
        [
            UUIDS,
            """ALTER TABLE {t} SET TBLPROPERTIES ('write.metadata.metrics.column.v' = 'counts',
              'write.parquet.stats-enabled.column.v' = 'false')""",
            REWRITE,
        ],
    ),
}


def identifier(name: str) -> str:
    return f"ice.tables.{name}" if name.startswith("iceberg") else f"delta.`{cases.table(name)}`"


def write(spark: SparkSession, table_format: str, case: tuple[str, pa.Array, bool]) -> None:
    name, values, partitioned = f"{table_format}__spark__{case[0]}", case[1], case[2]
    path = cases.start(name, values)
    try:
        spark.sql(
            f"CREATE TABLE {identifier(name)} USING {table_format} {'PARTITIONED BY (v)' * partitioned}"
            f" AS SELECT * FROM parquet.`{cases.source(name)}`"
        )
    except Exception as failure:  # noqa: BLE001 # Spark lacks some of Iceberg's types.
        print(name, "is not written:", str(failure)[:100])
        shutil.rmtree(path, ignore_errors=True)


def create_with_uuids(spark: SparkSession, name: str) -> None:
    """Spark's SQL has no word for this type."""
    fields = [{"id": 1, "name": "id", "type": "long"}, {"id": 2, "name": "v", "type": "uuid"}]
    schema = json.dumps({"type": "struct", "fields": [field | {"required": False} for field in fields]})
    iceberg = spark._jvm.org.apache.iceberg
    tables = iceberg.hadoop.HadoopTables(spark._jsc.hadoopConfiguration())
    tables.create(iceberg.SchemaParser.fromJson(schema), f"file:{cases.table(name)}")


def tell(spark: SparkSession, name: str) -> None:
    values, statements = (STORIES | HISTORIES)[name]
    path = cases.start(name, (cases.COLUMNS | cases.ODD_VALUES)[values] if isinstance(values, str) else values)
    if UUIDS in statements:
        create_with_uuids(spark, name)
    own = spark.newSession()
    for statement in statements:
        own.sql(
            statement.format(t=identifier(name), f=name.partition("_")[0], p=path, s=f"parquet.`{cases.source(name)}`")
        )


def select(spark: SparkSession, name: str) -> DataFrame:
    return spark.sql(f"SELECT id, v FROM {identifier(name)}")


def find(spark: SparkSession, name: str, value: pa.Scalar) -> list[int]:
    rows, plain = select(spark, name), value.as_py()
    literal = functions.lit(plain if isinstance(plain, bytes) else str(plain)).cast(rows.schema["v"].dataType)
    return [row.id for row in rows.where(rows.v == literal if value.is_valid else rows.v.isNull()).collect()]


def main() -> None:
    spark = session(cases.folder())
    spark.sparkContext.setLogLevel("OFF")
    if sys.argv[2] == "write":
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(partial(tell, spark), [*STORIES, *HISTORIES]))
            for table_format in cases.TYPES:
                list(pool.map(partial(write, spark, table_format), cases.written(table_format)))
    else:
        cases.report("spark", tuple(cases.TYPES), lambda name: select(spark, name).toArrow(), partial(find, spark))
    spark.stop()


if __name__ == "__main__":
    main()
