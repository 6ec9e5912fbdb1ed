"""Writes Arrow tables as Parquet files, with each of the four writers, or as CSV."""

# The writers are installed apart from mypy.
# mypy: disable-error-code="import-not-found"

from __future__ import annotations

import os
import subprocess
from functools import cache
from pathlib import Path
from typing import Any

import duckdb
import polars
import pyarrow.parquet as pq
from jvm import java_command
from tables import Side

# pyarrow's own level, 9, would take most of the time of making a table, and changes little for a reader.
GZIP_LEVEL = 3


def write(side: Side, rows: Any, path: Path) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    codec = "uncompressed" if side.codec == "none" else side.codec
    if side.csv:
        single_thread_duckdb().from_arrow(rows).write_csv(str(path), compression=codec)
    elif side.writer == "pyarrow":
        pq.write_table(rows, path, compression=side.codec, compression_level=GZIP_LEVEL if codec == "gzip" else None)
    elif side.writer == "polars":
        polars.DataFrame(rows).write_parquet(path, compression=codec)
    elif side.writer == "duckdb":
        single_thread_duckdb().from_arrow(rows).write_parquet(str(path), compression=codec)
    else:
        plain = path.with_suffix(".plain")
        pq.write_table(
            rows, plain, compression="none", use_dictionary=False, write_statistics=False, store_decimal_as_integer=True
        )
        version = "v2" if side.writer.endswith("v2") else "v1"
        print(plain, path, side.codec.upper(), version, sep="\t", file=parquet_java().stdin, flush=True)
        if parquet_java().stdout.readline() != "written\n":
            raise RuntimeError(f"parquet-java did not write {path}")
        os.remove(plain)


@cache
def single_thread_duckdb() -> Any:
    database = duckdb.connect(config={"threads": 1, "autoinstall_known_extensions": False})
    return database.execute("SET enable_progress_bar = false")


@cache
def parquet_java() -> Any:
    """It ends with this process, which holds its standard input."""
    command = java_command("Rewrite", "-XX:+UseSerialGC", "-XX:ActiveProcessorCount=1", "-Xmx2g")
    return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
