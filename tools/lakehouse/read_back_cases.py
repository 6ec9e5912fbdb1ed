"""Small tables of the columns `id` and `v`, each with one stored form or one kind of value that an engine might misread.

A table lies in FOLDER/tables/FORMAT__WRITER__CASE, and the rows that it should have in FOLDER/sources under the same name.
The writer `import` registers a file of pyarrow's as it is, without statistics.
"""

# ruff: noqa: DTZ001 # The column's type gives the zone.

import json
import math
import sys
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from datetime import date, datetime, time
from decimal import Decimal
from pathlib import Path
from typing import Any

import pyarrow as pa  # type: ignore[import-not-found]
import pyarrow.parquet as pq  # type: ignore[import-not-found]

INSTANT, CLOCK = pa.timestamp("us", "UTC"), pa.timestamp("us")
MOMENTS = [datetime(2024, 1, 1, 1, 2, 3, 4000), None, datetime(1969, 5, 1)]
TEXTS = ['"é"', None, '"b c"']
BYTES = [b"0123456789abcdef", None, b"fedcba9876543210"]
INT96 = {"use_deprecated_int96_timestamps": True, "store_schema": False}
PRICES = [Decimal("1.25"), None, Decimal("-70.50")]


def integers(kind: pa.DataType) -> pa.Array:
    signed = pa.types.is_signed_integer(kind)
    most = 2 ** (kind.bit_width - signed) - 1
    return pa.array([most, None, -most if signed else 0], kind)


# Everyday values of each type.
COLUMNS = {
    **{name: integers(pa.type_for_alias(name)) for name in (f"{u}int{n}" for u in ("", "u") for n in (8, 16, 32, 64))},
    "bool": pa.array([True, None, False]),
    "float": pa.array([0.1, None, -2.5], pa.float32()),
    "double": pa.array([0.1, None, -2.5, 0.0]),
    **{f"decimal{p}_{s}": pa.array(PRICES, pa.decimal128(p, s)) for p, s in ((9, 2), (18, 2), (38, 2), (38, 4))},
    "string": pa.array(TEXTS),
    "json": pa.array(TEXTS, pa.json_()),
    "binary": pa.array(BYTES),
    "fixed": pa.array(BYTES, pa.binary(16)),
    "uuid": pa.array(BYTES, pa.uuid()),
    "date": pa.array([date(2024, 1, 1), None, date(1969, 5, 1)]),
    "time_ms": pa.array([time(1, 2, 3), None], pa.time32("ms")),
    "time_us": pa.array([time(1, 2, 3), None], pa.time64("us")),
    **{f"instant_{unit}": pa.array(MOMENTS, pa.timestamp(unit, "UTC")) for unit in ("ms", "us", "ns")},
    **{f"clock_{unit}": pa.array(MOMENTS, pa.timestamp(unit)) for unit in ("ms", "us", "ns")},
    "null": pa.nulls(2),
    "list": pa.array([[1, None, None], None, []]),
    "full_list": pa.array([[row, 7] for row in range(3)]),
    "map": pa.array([[("k", 1)], None, []], pa.map_(pa.string(), pa.int64())),
    "struct": pa.array([{"a": 1}, None, {"a": None}]),
}

SHARED_TYPES = "bool int32 int64 float double decimal9_2 decimal18_2 decimal38_2 decimal38_4 string binary date"
SHARED_TYPES += " instant_us clock_us list map struct"
TYPES = {"iceberg": f"{SHARED_TYPES} fixed uuid time_us".split(), "delta": f"{SHARED_TYPES} int8 int16".split()}

# Each of the stored types on the left is tried under each of the table's types on the right.
PAIRS = {
    "int8 int16 int32 int64 uint8 uint16 uint32 uint64": "int8 int16 int32 int64 double decimal38_2",
    "float double": "float double",
    "decimal9_2 decimal18_2 decimal38_2": "decimal9_2 decimal18_2 decimal38_2 decimal38_4",
    "string json binary fixed uuid": "string binary fixed uuid",
    "time_ms time_us": "time_us",
    "instant_ms instant_us instant_ns clock_ms clock_us clock_ns": "instant_us clock_us",
    "null": "int32 int64 string list",
    **{name: name for name in ("bool", "date", "list", "map", "struct")},
}

ENCODINGS = {
    "RLE": "bool",
    "DELTA_BINARY_PACKED": "int32 int64 date instant_us",
    "DELTA_LENGTH_BYTE_ARRAY": "string binary",
    "DELTA_BYTE_ARRAY": "string binary decimal38_2 fixed uuid",
    "BYTE_STREAM_SPLIT": "float double int32 int64 decimal38_2",
}

# Values on whose order or calendar the engines may differ.
ODD_VALUES = {
    "nan": pa.array([1.0, math.nan, 2.0]),
    "only_nan": pa.array([math.nan]),
    "infinity": pa.array([-math.inf, 1.0, math.inf]),
    "minus_zero": pa.array([-1.0, -0.0]),
    "from_zero": pa.array([0.0, 1.0]),
    "long_text": pa.array(["a" * 100, "z" * 100, "é" * 100, "😀" * 100]),
    "empty_text": pa.array(["", "a"]),
    "many_digits": pa.array(
        [Decimal("1234567890123456789.01"), Decimal("1234567890123456789.99")], pa.decimal128(38, 2)
    ),
    "any_uuid": pa.array([bytes([byte]) * 16 for byte in (0x11, 0x77, 0xAA, 0xEE)], pa.uuid()),
    "last_day": pa.array([datetime(2024, 1, 1), datetime(9999, 12, 31)], INSTANT),
    "first_day": pa.array([datetime(1, 1, 3), datetime(2024, 1, 1)], INSTANT),
    "microseconds": pa.array([datetime(2024, 1, 1, 0, 0, 0, n) for n in (1, 1999)], INSTANT),
    "clock_microseconds": pa.array([datetime(2024, 1, 1, 0, 0, 0, n) for n in (1, 1999)], CLOCK),
    "old_date": pa.array([date(1, 1, 1), date(1500, 3, 1), date(9999, 12, 31)]),
    "skipped_date": pa.array([date(1582, 10, 10)]),
    "skipped_instant": pa.array([datetime(1582, 10, 10)], INSTANT),
}


@dataclass
class Import:
    """A file of `stored`, written with these options, in a table whose column should read as `meant`."""

    name: str
    stored: pa.Array
    meant: pa.Array
    options: dict[str, Any] = field(default_factory=dict)
    statistics: dict[str, Any] = field(default_factory=dict)

    def write(self, file: Path) -> None:
        file.parent.mkdir(parents=True, exist_ok=True)
        pq.write_table(rows(self.stored), file, **self.options)


def rows(values: pa.Array) -> pa.Table:
    return pa.table({"id": pa.array(range(len(values)), pa.int64()), "v": values})


def in_list(values: pa.Array) -> pa.Array:
    return pa.ListArray.from_arrays([0, len(values), len(values), 2 * len(values)], pa.concat_arrays([values] * 2))


def retyped(stored: str, kind: str) -> Iterator[Import]:
    values = COLUMNS[stored]
    try:
        meant = getattr(values, "storage", values).cast(COLUMNS[kind].type)
    except pa.ArrowException:
        return
    forms: dict[str, dict[str, Any]] = {stored: {}}
    if stored in ("decimal9_2", "decimal18_2"):
        forms[f"integer_{stored}"] = {"store_decimal_as_integer": True}
    if stored == "instant_us":
        forms["int96"] = INT96
    for form, options in forms.items():
        yield Import(f"{form}_as_{kind}", values, meant, options)
        yield Import(f"{form}_as_{kind}_plain", values, meant, options | {"use_dictionary": False})
        yield Import(f"{form}_as_{kind}_in_list", in_list(values), in_list(meant), options)


def imports(table_format: str) -> Iterator[Import]:
    for left, right in PAIRS.items():
        for kind in (each for each in right.split() if each in TYPES[table_format]):
            for stored in left.split():
                yield from retyped(stored, kind)
    for encoding, kinds in ENCODINGS.items():
        for kind in (each for each in kinds.split() if each in TYPES[table_format]):
            options = {"use_dictionary": False, "column_encoding": {"v": encoding, "v.list.element": encoding}}
            for place, values in {"": COLUMNS[kind], "_in_list": in_list(COLUMNS[kind])}.items():
                for version in "12":
                    name = f"{kind}_{encoding.lower()}_v{version}{place}"
                    yield Import(name, values, values, options | {"data_page_version": f"{version}.0"})
    for codec in ("none", "snappy", "gzip", "zstd", "lz4", "brotli"):
        yield Import(f"codec_{codec}", COLUMNS["string"], COLUMNS["string"], {"compression": codec})
    yield Import("list_of_items", COLUMNS["list"], COLUMNS["list"], {"use_compliant_nested_type": False})
    for name, values, partitioned in written(table_format):
        if name in ODD_VALUES and not partitioned:
            yield Import(name, values, values)
            yield Import(f"{name}_unbounded", values, values, {"write_statistics": False})
            if values.type == INSTANT:
                yield Import(f"{name}_int96", values, values, INT96)
    for wide, narrow in (("int16", "int8"), ("int32", "int8"), ("int32", "int16")):
        if narrow in TYPES[table_format]:
            yield Import(f"small_{wide}_as_{narrow}", pa.array([1, None, -2], wide), pa.array([1, None, -2], narrow))
    text = pa.array(["a" * 40])
    yield Import("cut_bound", text, text, statistics={end: {"v": "a" * 32} for end in ("minValues", "maxValues")})


def written(table_format: str) -> Iterator[tuple[str, pa.Array, bool]]:
    """What each engine writes with its defaults: a name, the values, and whether the table is partitioned by them."""
    types = [COLUMNS[kind].type for kind in TYPES[table_format]]
    everyday = {f"everyday_{kind}": COLUMNS[kind] for kind in TYPES[table_format]}
    for name, values in (everyday | ODD_VALUES).items():
        if values.type in types:
            yield name, values, False
            if not pa.types.is_nested(values.type) and name != "long_text":  # No folder has so long a name.
                yield f"partition_{name}", values, True


def start(name: str, values: pa.Array) -> Path:
    """Saves the rows that a new table should have, and returns the table's folder."""
    source(name).parent.mkdir(parents=True)
    pq.write_table(rows(values), source(name))
    return table(name)


def folder() -> Path:
    return Path(sys.argv[1])


def table(name: str) -> Path:
    return folder() / "tables" / name


def source(name: str) -> Path:
    return folder() / "sources" / name / "rows.parquet"


def spelt(value: object) -> str:
    """Spark gives a UUID as text, and NaN does not equal itself."""
    return str([spelt(each) for each in value]) if isinstance(value, list) else str(value)


def misreading(name: str, scan: Callable[[str], pa.Table], find: Callable[[str, pa.Scalar], list[int]]) -> str | None:
    meant = pq.ParquetFile(source(name)).read()["v"]
    try:
        found = [row["v"] for row in sorted(scan(name).to_pylist(), key=lambda row: row["id"])]
        if spelt(found) != spelt(meant.to_pylist()):
            return f"a scan gives {found}"
        for row, value in enumerate([] if pa.types.is_nested(meant.type) else meant):
            if row not in find(name, value):
                return f"a filter misses {value}"
    except Exception as failure:  # noqa: BLE001 # Whatever an engine throws is its answer.
        return "it fails: " + (str(failure).partition("executor driver): ")[2] or repr(failure))[:200]
    return None


def report(
    engine: str, formats: tuple[str, ...], scan: Callable[[str], pa.Table], find: Callable[[str, pa.Scalar], list[int]]
) -> None:
    """Reads the tables that FOLDER/ENGINE.txt names, and prints a line for each that the engine misreads."""
    names = [name for name in (folder() / f"{engine}.txt").read_text().split() if name.startswith(formats)]
    with ThreadPoolExecutor(8) as pool:
        for name, fault in zip(names, pool.map(lambda name: misreading(name, scan, find), names), strict=True):
            if fault:
                print(engine, name, json.dumps(fault), flush=True)
