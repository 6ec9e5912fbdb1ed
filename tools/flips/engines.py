"""The query engines' part of BitFlipTest.

`write FOLDER` writes small files in the ways of pyarrow, Polars and DuckDB. `judge FOLDER` takes the lines `NAME BIT` of
FOLDER/flips, and prints each one after which an engine fails, or answers otherwise than for the intact file.
"""

import base64
import datetime
import subprocess
import sys
import tempfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from functools import cache
from pathlib import Path
from typing import Any

import duckdb  # type: ignore[import-not-found, import-untyped, unused-ignore]
import polars as pl  # type: ignore[import-not-found, import-untyped, unused-ignore]
import pyarrow as pa  # type: ignore[import-not-found, import-untyped, unused-ignore]
import pyarrow.parquet as pq  # type: ignore[import-not-found, import-untyped, unused-ignore]

ROWS = 20
PROCESSES = 6
FILTERS: list[tuple[str, Any]] = [("id", 0), ("id", ROWS - 1), ("text", "é0"), ("text", "é3"), ("real", 1.5)]


def column(value: Callable[[int], object], kind: Any) -> Any:
    return pa.array([None if row % 7 == 2 else value(row) for row in range(ROWS)], kind)


def write(folder: Path) -> None:
    start = datetime.datetime(2024, 1, 1, tzinfo=datetime.UTC)
    ids = pa.array(range(ROWS), pa.int64())
    plain = pa.table(
        {
            "id": ids,
            "text": column(lambda row: f"é{row % 4}", pa.string()),
            "real": column(lambda row: row / 2, pa.float64()),
        }
    )
    typed = pa.table(
        {
            "id": ids,
            "price": column(lambda row: Decimal(row * 101) / 100, pa.decimal128(9, 2)),
            "seen": column(lambda row: start + datetime.timedelta(hours=row * 7), pa.timestamp("us", "UTC")),
            "day": column(lambda row: datetime.date(2024, 1, row + 1), pa.date32()),
            "flag": column(lambda row: row % 3 == 0, pa.bool_()),
            "word": column(lambda row: 4_000_000_000 + row, pa.uint32()),
        }
    )
    nested = pa.table(
        {
            "id": ids,
            "list": column(lambda row: [row, None, 1][: row % 4], pa.list_(pa.int32())),
            "pair": column(
                lambda row: {"a": row, "b": None if row % 2 else "x"}, pa.struct({"a": pa.int64(), "b": pa.string()})
            ),
            "map": column(lambda row: [("k", row)], pa.map_(pa.string(), pa.int64())),
        }
    )
    other = pa.table(
        {
            "id": ids,
            "span": column(lambda row: row * 1000, pa.duration("ms")),
            "clock": column(lambda row: row * 1000, pa.time64("us")),
            "seen": column(lambda row: row * 10**14, pa.timestamp("ns")),
            "tiny": column(lambda row: -row, pa.int8()),
            "code": column(lambda row: bytes([row, 200]), pa.binary(2)),
            "kind": column(lambda row: "ab"[row % 2], pa.string()).dictionary_encode(),
        }
    )
    deltas = {"id": "DELTA_BINARY_PACKED", "text": "DELTA_BYTE_ARRAY", "real": "BYTE_STREAM_SPLIT"}
    pq.write_table(plain, folder / "arrow-crc.parquet", write_page_checksum=True, row_group_size=12)
    pq.write_table(
        plain,
        folder / "arrow-indexed.parquet",
        compression="zstd",
        write_page_index=True,
        sorting_columns=[pq.SortingColumn(0)],
        store_schema=False,
    )
    pq.write_table(
        plain,
        folder / "arrow-deltas.parquet",
        compression="none",
        data_page_version="2.0",
        use_dictionary=False,
        column_encoding=deltas,
        store_schema=False,
    )
    pq.write_table(typed, folder / "arrow-typed.parquet", compression="none", data_page_version="2.0")
    pq.write_table(nested, folder / "arrow-nested.parquet", compression="none")
    pq.write_table(
        other,
        folder / "arrow-other.parquet",
        compression="brotli",
        use_deprecated_int96_timestamps=True,
        use_dictionary=["kind"],
    )
    for name, table in (("plain", plain), ("typed", typed), ("nested", nested.drop_columns("map"))):
        pl.DataFrame(table).write_parquet(
            folder / f"polars-{name}.parquet", compression="lz4" if name == "plain" else "snappy"
        )
    for name, table in (("plain", plain), ("typed", typed), ("nested", nested)):
        database().from_arrow(table).write_parquet(
            str(folder / f"duckdb-{name}.parquet"), compression="gzip" if name == "plain" else "snappy"
        )


@cache
def database() -> Any:
    return duckdb.connect(
        config={
            "autoinstall_known_extensions": False,
            "autoload_known_extensions": False,
            "threads": 1,
            "enable_external_file_cache": False,
        }
    )


def canonical(value: Any) -> Any:
    """Leaves out what does not change a value: whether bytes are called text, and whether UTC is named."""
    if isinstance(value, dict):
        return {key: canonical(entries(part) if "map" in key and part else part) for key, part in value.items()}
    if isinstance(value, list | tuple):
        return [canonical(part) for part in value]
    if isinstance(value, datetime.datetime) and value.tzinfo:
        return value.astimezone(datetime.UTC).replace(tzinfo=None)
    return value.encode() if isinstance(value, str) else value


def entries(pairs: list[Any]) -> list[Any]:
    """Polars shows a map's entries as structs, under whatever names the writer gave the key and the value."""
    return [list(pair.values()) if isinstance(pair, dict) else pair for pair in pairs]


def filters(schema: Any) -> list[tuple[str, Any]]:
    return [
        (name, value.encode() if schema.field(name).type in (pa.binary(), pa.large_binary()) else value)
        for name, value in FILTERS
        if name in schema.names
    ]


def by_duckdb(path: Path) -> Any:
    table = database().execute(f"from '{path}'").to_arrow_table()
    found = [
        database().execute(f"select id from '{path}' where {name} = ?", [value]).fetchall()
        for name, value in filters(table.schema)
    ]
    extremes = [
        database().execute(f"select min({name}), max({name}) from '{path}'").to_arrow_table().to_pylist()
        for name in table.column_names
    ]
    return table.to_pylist(), found, extremes


def by_polars(path: Path) -> Any:
    frame = pl.read_parquet(path)
    conditions = [pl.col(name) == value for name, value in filters(frame.to_arrow().schema)] + [pl.nth(1).is_null()]
    return frame.to_dicts(), [
        source.filter(condition).collect()["id"].to_list()
        for condition in conditions
        for source in (pl.scan_parquet(path), frame.lazy())
    ]


def by_pyarrow(path: Path) -> Any:
    table = pq.ParquetFile(path).read(use_threads=False)
    return table.to_pylist(), [
        pq.read_table(path, filters=[(name, "=", value)], use_threads=False)["id"].to_pylist()
        for name, value in filters(table.schema)
    ]


ENGINES = {"DuckDB": by_duckdb, "Polars": by_polars, "pyarrow": by_pyarrow}


@cache
def expected(path: Path, engine: str) -> Any:
    return canonical(ENGINES[engine](path))


def is_restyled(flipped: Path) -> bool:
    """Whether Arrow's schema now has a type that pyarrow itself stores so. Such a file is sound, whatever engines do."""
    stored = (pq.read_metadata(flipped).metadata or {}).get(b"ARROW:schema")
    types = str(pa.ipc.read_schema(pa.py_buffer(base64.b64decode(stored))).types) if stored else ""
    return any(kind in types for kind in ("date64", "string_view", "list_view"))


def complaint(intact: Path, flipped: Path, engine: str) -> str:
    answer = expected(intact, engine)
    try:
        return "" if canonical(ENGINES[engine](flipped)) == answer else f"{engine} misreads it. "
    except (Exception, pl.exceptions.PanicException) as error:  # noqa: BLE001 - Any failure counts.
        database.cache_clear()
        return f"{engine} fails: {str(error).replace(str(flipped), '')[:110]!a}. "


def ask(folder: Path) -> None:
    """Answers each flip on standard input with one line."""
    with tempfile.TemporaryDirectory(dir=folder) as scratch:
        for line in sys.stdin:
            name, bit = line.split()
            data = bytearray((folder / name).read_bytes())
            data[int(bit) // 8] ^= 1 << int(bit) % 8
            flipped = Path(scratch, f"{bit}-{name}")
            flipped.write_bytes(data)
            complaints = "".join(complaint(folder / name, flipped, engine) for engine in ENGINES)
            print("" if complaints and is_restyled(flipped) else complaints, flush=True)
            flipped.unlink()


def judge(folder: Path, flips: list[str]) -> list[str]:
    """Asks in another process, since an engine may crash it."""
    answers: list[str] = []
    while len(answers) < len(flips):
        child = subprocess.run(
            [sys.executable, __file__, "ask", folder],
            input="\n".join(flips[len(answers) :]),
            capture_output=True,
            text=True,
            check=False,
        )
        answers += child.stdout.splitlines()
        if len(answers) < len(flips):
            answers.append(f"The engines' process ended with {child.returncode}: {child.stderr[-200:]!a}")
    return [f"{flip} {answer}" for flip, answer in zip(flips, answers, strict=True) if answer]


def main(command: str, folder: Path) -> None:
    if command == "write":
        write(folder)
    elif command == "ask":
        ask(folder)
    else:
        flips = (folder / "flips").read_text().splitlines()
        with ThreadPoolExecutor(PROCESSES) as pool:
            for lines in pool.map(lambda first: judge(folder, flips[first::PROCESSES]), range(PROCESSES)):
                sys.stdout.writelines(f"{line}\n" for line in lines)


if __name__ == "__main__":
    main(sys.argv[1], Path(sys.argv[2]))
