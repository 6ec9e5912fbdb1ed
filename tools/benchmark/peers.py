"""Finds a workload's offending keys with DuckDB, Polars or ClickHouse, and prints them with their kinds.

Usage: peers.py ENGINE FOLDER [shared]

This is the fastest form that we know for all three. A query takes a thirtieth of the shards, reduces each row to a
64-bit hash of its key and one of its content, and groups on the first. Only if some groups do not cancel, a second
query reads their keys. Each query has one thread and a process of its own; with `shared`, each has all threads.
The peers checksum no file and keep no state, and their hashes have no key and no proven bound.
"""

# The writers are installed apart from mypy.
# mypy: disable-error-code="import-not-found"

from __future__ import annotations

import ctypes
import json
import os
import sys
import uuid
from collections.abc import Sequence
from dataclasses import dataclass
from multiprocessing import get_context
from pathlib import Path
from typing import Any

CORES = len(os.sched_getaffinity(0))
CLICKHOUSE = Path(__file__).resolve().parents[2] / ".tools/clickhouse/libchdb.so"
QUERIES = 30

# One sum tells both counts of a key: a source row adds 1, and an archive row this much.
WEIGHTS = {"source": 1, "archive": 1000}
MATCHED = sum(WEIGHTS.values())

Files = dict[str, list[str]]


@dataclass(frozen=True)
class Column:
    name: str
    type: str
    nullable: bool


class Engine:
    def __init__(self, folder: Path) -> None:
        schema = json.loads((folder / "schema.json").read_text())
        columns = [Column(*each) for each in schema["columns"]]
        self.key, self.content = columns[: schema["keyColumns"]], columns[schema["keyColumns"] :]
        self.tenant = columns[0]
        self.by_period = schema["byPeriod"]
        self.text = schema["text"]
        self.csv = schema.get("csv", False)

    def parsed(self, column: Column, side: str) -> bool:
        """Whether this side holds as text what the other side does not."""
        as_text = {name: column.type in types or self.in_path(column, name) for name, types in self.text.items()}
        return column.type in ("uuid", "timestamp", "decimal") and as_text[side] and not all(as_text.values())

    def in_path(self, column: Column, side: str) -> bool:
        return side == "archive" and column == self.tenant and not self.by_period

    def unmatched(self, files: Files) -> dict[int, int]:
        """The key hashes whose rows do not cancel, each with its sum of weights."""
        raise NotImplementedError

    def keys(self, files: Files, hashes: list[int]) -> Sequence[Sequence[Any]]:
        """The key hash and the key of each row with one of these hashes."""
        raise NotImplementedError


class DuckDb(Engine):
    def __init__(self, folder: Path, threads: int) -> None:
        import duckdb

        super().__init__(folder)
        settings = {"preserve_insertion_order": False, "enable_external_file_cache": False}
        self.database = duckdb.connect(config={"threads": threads, "autoinstall_known_extensions": False, **settings})
        self.database.execute("SET enable_progress_bar = false")

    def value(self, column: Column, side: str) -> str:
        cast = {"uuid": "UUID", "timestamp": "TIMESTAMP", "decimal": "DECIMAL(14, 2)"}
        return f'"{column.name}"::{cast[column.type]}' if self.parsed(column, side) else f'"{column.name}"'

    def values(self, columns: Sequence[Column], side: str) -> str:
        return ", ".join(self.value(column, side) for column in columns)

    def table(self, side: str, files: list[str]) -> str:
        stored = "BIGINT" if self.tenant.type == "int" else "VARCHAR"
        partitioned = self.in_path(self.tenant, side)
        hive = f"hive_types = {{{self.tenant.name}: {stored}}}" if partitioned else "hive_partitioning = false"
        if not self.csv:
            return f"read_parquet({files}, {hive})"
        kinds = {"int": "BIGINT", "float": "DOUBLE", "decimal": "DECIMAL(14, 2)"}
        columns = {
            each.name: kinds.get(each.type, each.type)
            for each in self.key + self.content
            if not self.in_path(each, side)
        }
        dialect = "auto_detect = false, header = true, escape = '\"', allow_quoted_nulls = false"
        return f"read_csv({files}, columns = {columns}, {dialect}, {hive})"

    def unmatched(self, files: Files) -> dict[int, int]:
        rows = " UNION ALL ".join(
            f"SELECT hash({self.values(self.key, side)}) AS k, hash({self.values(self.content, side)}) AS c,"
            f" {WEIGHTS[side]}::SMALLINT AS w FROM {self.table(side, names)}"
            for side, names in files.items()
        )
        query = f"SELECT k, sum(w) AS n FROM ({rows}) GROUP BY k HAVING n <> {MATCHED} OR bit_xor(c) <> 0"
        return dict(self.database.execute(query).fetchall())

    def keys(self, files: Files, hashes: list[int]) -> Sequence[Sequence[Any]]:
        def printed(column: Column, side: str) -> str:
            return ("epoch_us({})" if column.type == "timestamp" else "{}").format(self.value(column, side))

        rows = " UNION ALL ".join(
            f"SELECT hash({self.values(self.key, side)}) AS k, {', '.join(printed(each, side) for each in self.key)}"
            f" FROM {self.table(side, names)} WHERE k IN (FROM wanted)"
            for side, names in files.items()
        )
        wanted = f"SELECT unnest(string_split('{','.join(map(str, hashes))}', ','))::UBIGINT"
        return list(self.database.execute(f"WITH wanted AS ({wanted}) {rows}").fetchall())


class Polars(Engine):
    def __init__(self, folder: Path, threads: int) -> None:
        os.environ["POLARS_MAX_THREADS"] = str(threads)
        os.environ["POLARS_UNKNOWN_EXTENSION_TYPE_BEHAVIOR"] = "load_as_storage"
        import polars

        super().__init__(folder)
        self.pl = polars

    def value(self, column: Column, side: str) -> Any:
        value = self.pl.col(column.name)
        if not self.parsed(column, side):
            return value
        if column.type == "uuid":
            return value.str.replace_all("-", "", literal=True).str.decode("hex")
        if column.type == "timestamp":
            return value.str.to_datetime("%Y-%m-%d %H:%M:%S%.f", time_unit="us", cache=False)
        return value.cast(self.pl.Decimal(14, 2))

    def hash(self, columns: Sequence[Column], side: str) -> Any:
        hashes = [self.value(column, side).hash(seed) for seed, column in enumerate(columns)]
        return self.pl.reduce(lambda left, right: left ^ right, hashes)

    def table(self, side: str, files: list[str]) -> Any:
        stored = self.pl.Int64 if self.tenant.type == "int" else self.pl.String
        hive = {self.tenant.name: stored} if self.in_path(self.tenant, side) else None
        return self.pl.scan_parquet(files, hive_partitioning=hive is not None, hive_schema=hive, glob=False)

    def unmatched(self, files: Files) -> dict[int, int]:
        pl = self.pl
        rows = pl.concat(
            self.table(side, names).select(
                k=self.hash(self.key, side), c=self.hash(self.content, side), w=pl.lit(WEIGHTS[side], pl.Int32)
            )
            for side, names in files.items()
        )
        groups = rows.group_by("k").agg(pl.col("w").sum(), pl.col("c").bitwise_xor())
        found = groups.filter((pl.col("w") != MATCHED) | (pl.col("c") != 0)).select("k", "w")
        return dict(found.collect(engine="streaming").rows())

    def keys(self, files: Files, hashes: list[int]) -> Sequence[Sequence[Any]]:
        pl = self.pl
        wanted = pl.Series(hashes, dtype=pl.UInt64).implode()
        rows = pl.concat(
            self.table(side, names)
            .select(self.hash(self.key, side).alias("k"), *(self.value(each, side).to_physical() for each in self.key))
            .filter(pl.col("k").is_in(wanted))
            for side, names in files.items()
        )
        return list(rows.collect(engine="streaming").rows())


class ClickHouse(Engine):
    def __init__(self, folder: Path, threads: int) -> None:
        super().__init__(folder)
        self.library = library = ctypes.CDLL(str(CLICKHOUSE))
        library.chdb_connect.restype = ctypes.POINTER(ctypes.c_void_p)
        library.chdb_query.restype = library.chdb_result_buffer.restype = ctypes.c_void_p
        library.chdb_result_error.restype = ctypes.c_char_p
        self.connection = ctypes.c_void_p(library.chdb_connect(1, (ctypes.c_char_p * 1)(b"clickhouse"))[0])
        self.query(
            f"SET max_threads = {threads}, max_parsing_threads = {threads}, max_query_size = 1000000000,"
            " max_ast_elements = 100000000, max_expanded_ast_elements = 100000000,"
            " schema_inference_make_columns_nullable = 0, input_format_null_as_default = 1"
        )

    def query(self, text: str) -> list[list[str]]:
        result = ctypes.c_void_p(self.library.chdb_query(self.connection, text.encode(), b"TSV"))
        if error := self.library.chdb_result_error(result):
            raise RuntimeError(error.decode()[:2000])
        output = ctypes.string_at(self.library.chdb_result_buffer(result), self.library.chdb_result_length(result))
        return [line.split("\t") for line in output.decode().splitlines()]

    def value(self, column: Column, side: str) -> str:
        name = f'"{column.name}"'
        if self.in_path(column, side):
            name = f"CAST({name}, '{'Int64' if column.type == 'int' else 'String'}')"
        if not self.parsed(column, side):
            return name
        forms = {"uuid": "toUUID({})", "timestamp": "toDateTime64OrZero({}, 6, 'UTC')", "decimal": "toDecimal64({}, 2)"}
        return forms[column.type].format(name)

    def hash(self, columns: Sequence[Column], side: str) -> str:
        """A NULL is read as its type's default, which is faster, and hides a difference that no workload has."""
        return f"cityHash64({', '.join(self.value(column, side) for column in columns)})"

    def unmatched(self, files: Files) -> dict[int, int]:
        rows = " UNION ALL ".join(
            f"SELECT {self.hash(self.key, side)} AS k, {self.hash(self.content, side)} AS c,"
            f" toUInt16({WEIGHTS[side]}) AS w FROM file({names}, Parquet)"
            for side, names in files.items()
        )
        query = f"SELECT k, sum(w) AS n FROM ({rows}) GROUP BY k HAVING n != {MATCHED} OR groupBitXor(c) != 0"
        return {int(key): int(weight) for key, weight in self.query(query)}

    def keys(self, files: Files, hashes: list[int]) -> Sequence[Sequence[Any]]:
        def printed(column: Column, side: str) -> str:
            form = "toString(toUnixTimestamp64Micro({}))" if column.type == "timestamp" else "toString({})"
            return form.format(self.value(column, side))

        rows = " UNION ALL ".join(
            f"SELECT {self.hash(self.key, side)} AS k, {', '.join(printed(each, side) for each in self.key)}"
            f" FROM file({names}, Parquet) WHERE k IN {hashes}"
            for side, names in files.items()
        )
        return self.query(rows)


ENGINES = {"duckdb": DuckDb, "polars": Polars, "clickhouse": ClickHouse}


def plan(folder: Path) -> list[Files]:
    """Each query's files, the largest query first."""
    lines = (folder / "shards.csv").read_text().splitlines()[1:]
    shard_of = {value: int(shard) for value, shard in (line.split(",") for line in lines)}
    count = 1 if json.loads((folder / "schema.json").read_text())["byPeriod"] else QUERIES
    queries: list[Files] = [{side: [] for side in WEIGHTS} for _ in range(count)]
    for side in WEIGHTS:
        for entry in os.scandir(folder / side):
            value = entry.name.partition("=")[2]
            shard = int(value) if side == "source" or count == 1 else shard_of[value]
            queries[shard % count][side] += [file.path for file in os.scandir(entry)]
    return sorted(
        (each for each in queries if each["source"]), key=lambda each: -sum(map(os.path.getsize, each["source"]))
    )


def offenders(engine: Engine, files: Files) -> str:
    def kind(weight: int) -> str:
        archive, source = divmod(weight, WEIGHTS["archive"])
        return (
            "duplicate"
            if max(archive, source) > 1
            else "altered"
            if archive == source
            else "missing"
            if source
            else "extra"
        )

    found = engine.unmatched(files)
    # An extra key is read from the archive, and any other from the source.
    sides = {"archive" if kind(weight) == "extra" else "source" for weight in found.values()}
    rows = engine.keys({side: files[side] for side in sorted(sides)}, list(found)) if found else []
    return "".join(
        "\t".join(
            [kind(found[int(hashed)]), *(str(uuid.UUID(bytes=each) if type(each) is bytes else each) for each in key)]
        )
        + "\n"
        for hashed, *key in rows
    )


def main() -> None:
    name, folder, shared = sys.argv[1], Path(sys.argv[2]), len(sys.argv) > 3
    context = get_context("fork")
    queries, taken, printing = plan(folder), context.Value("i", 0), context.Lock()

    def work() -> None:
        engine = ENGINES[name](folder, CORES if shared else 1)
        while True:
            with taken.get_lock():
                number, taken.value = taken.value, taken.value + 1
            if number >= len(queries):
                return
            lines = offenders(engine, queries[number])
            with printing:
                print(lines, end="", flush=True)

    workers = [context.Process(target=work) for _ in range(1 if shared else min(CORES, len(queries)))]
    for worker in workers:
        worker.start()
    for worker in workers:
        worker.join()
    sys.exit(any(worker.exitcode for worker in workers))


if __name__ == "__main__":
    main()
