"""Has delta-rs write or read the tables of read_back_cases.py. Usage: read_back_deltalake.py FOLDER write|read"""

import json
import math
import shutil
import sys

import pyarrow as pa  # type: ignore[import-not-found]
import pyarrow.compute as pc  # type: ignore[import-not-found]
import read_back_cases as cases
from deltalake import DeltaTable, QueryBuilder, write_deltalake  # type: ignore[import-not-found]
from deltalake.transaction import AddAction  # type: ignore[import-not-found]


def write() -> None:
    for case in cases.imports("delta"):
        path = cases.start(f"delta__import__{case.name}", case.meant)
        case.write(path / "a.parquet")
        table = DeltaTable.create(path, cases.rows(case.meant).schema)
        size, counts = (
            (path / "a.parquet").stat().st_size,
            json.dumps({"numRecords": len(case.meant)} | case.statistics),
        )
        table.create_write_transaction([AddAction("a.parquet", size, {}, 0, True, counts)], "append", table.schema())
    for name, values, partitioned in cases.written("delta"):
        path = cases.start(f"delta__deltars__{name}", values)
        try:
            write_deltalake(path, cases.rows(values), partition_by=["v"] if partitioned else None)
        except Exception as failure:  # noqa: BLE001 # No engine partitions by every type.
            print(path.name, "is not written:", repr(failure)[:100])
            shutil.rmtree(path, ignore_errors=True)


def query(name: str, condition: str = "true") -> pa.Table:
    builder = QueryBuilder().register("t", DeltaTable(cases.table(name)))
    return pa.table(builder.execute(f"SELECT id, v FROM t WHERE {condition}").read_all())


def find_by_sql(name: str, value: pa.Scalar) -> list[int]:
    plain = value.as_py()
    if plain is None:
        literal = "NULL"
    elif pa.types.is_decimal(value.type):
        literal = f"CAST('{plain}' AS DECIMAL({value.type.precision}, {value.type.scale}))"
    elif pa.types.is_timestamp(value.type):
        zone = 'Some("UTC")' if value.type.tz else "None"
        literal = f"arrow_cast('{plain.isoformat()}', 'Timestamp(Microsecond, {zone})')"
    elif pa.types.is_floating(value.type):
        literal = f"CAST('{plain}' AS {value.type})"
    else:
        literal = (
            f"X'{plain.hex()}'" if isinstance(plain, bytes) else str(plain) if isinstance(plain, int) else f"'{plain}'"
        )
    return list(query(name, f"v = {literal}" if value.is_valid else "v IS NULL")["id"].to_pylist())


def find_by_pyarrow(name: str, value: pa.Scalar) -> list[int]:
    column, plain = pc.field("v"), value.as_py()
    is_nan = isinstance(plain, float) and math.isnan(plain)
    condition = column.is_nan() if is_nan else column == value if value.is_valid else column.is_null()
    return list(DeltaTable(cases.table(name)).to_pyarrow_table(filters=condition)["id"].to_pylist())


def read() -> None:
    """delta-rs has two readers: DataFusion, which also compacts, and pyarrow."""
    cases.report("delta-rs", ("delta",), query, find_by_sql)
    cases.report("delta-rs", ("delta",), lambda name: DeltaTable(cases.table(name)).to_pyarrow_table(), find_by_pyarrow)


if __name__ == "__main__":
    {"write": write, "read": read}[sys.argv[2]]()
