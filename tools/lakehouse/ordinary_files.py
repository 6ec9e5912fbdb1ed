"""Has common writers archive one table with their defaults. Usage: ordinary_files.py FOLDER writers|spark"""

import datetime as dt
import sys
from pathlib import Path

import pyarrow as pa  # type: ignore[import-not-found]
import pyarrow.parquet as pq  # type: ignore[import-not-found]

ROOT = Path(sys.argv[1])
SOURCE = str(ROOT / "equal/shard=0/part.parquet")


def rows(count: int) -> pa.Table:
    """Each column has a value that is sound, and that some engine misreads."""
    first, last = dt.datetime(1, 1, 1, tzinfo=dt.UTC), dt.datetime(9999, 12, 31, tzinfo=dt.UTC)
    return pa.Table.from_pylist(
        [
            {
                "id": row,
                "month": "01" if row % 2 else "11",
                "score": float("nan") if row == 7 else row / 4,
                "day": dt.date(1582, 10, 10) if row == 8 else dt.date(2024, 1, 5),
                "until": first if row == 9 else last,
            }
            for row in range(count)
        ]
    )


def by_writers() -> None:
    import duckdb  # type: ignore[import-not-found] # Spark's Python lacks it.
    import polars  # type: ignore[import-not-found]

    for name, table in ("equal", rows(100)), ("longer", rows(101)), ("bare", pa.Table.from_pylist([])):
        (ROOT / name / "shard=0").mkdir(parents=True)
        pq.write_table(table, ROOT / name / "shard=0/part.parquet")
    pq.write_to_dataset(rows(100), ROOT / "pyarrow", partition_cols=["month"])
    polars.from_arrow(rows(100)).write_parquet(ROOT / "polars", partition_by="month")
    connection = duckdb.connect(config={"autoinstall_known_extensions": False})
    connection.from_arrow(rows(100)).write_parquet(str(ROOT / "duckdb"), partition_by=["month"])


def by_spark() -> None:
    from spark_tables import session  # The other writers' Python lacks Spark.

    spark = session(ROOT)
    spark.read.parquet(SOURCE).write.partitionBy("month").parquet(str(ROOT / "spark"))
    spark.stop()


if __name__ == "__main__":
    {"writers": by_writers, "spark": by_spark}[sys.argv[2]]()
