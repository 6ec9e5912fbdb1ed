"""Stands in for an application and its archiving pipeline in docs/walk-through.md.

The table lies in the PostgreSQL databases shard0 and shard1, and the files go to the bucket "shardproof".
The standard PG* and AWS_* variables say where those are.
"""

import argparse
import io
import itertools
import os
import subprocess
import time
import uuid
from typing import Any

import pyarrow as pa  # type: ignore[import-not-found, import-untyped, unused-ignore]
from pyarrow import csv, fs, parquet

SHARDS = range(2)
WORKSPACES = 4
ROWS_PER_EXPORT_FILE = 100
COLUMNS = {
    "workspace_id": pa.int64(),
    "revision": pa.int64(),
    "created_at": pa.timestamp("us", tz="UTC"),
    "body": pa.string(),
}


def sql(database: str, statement: str) -> bytes:
    command = ["psql", "--no-psqlrc", "--quiet", "--dbname", database, "--command", statement]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout


def rows(shard: int, query: str) -> Any:
    text = sql(f"shard{shard}", f"COPY ({query}) TO STDOUT (FORMAT csv, HEADER)")
    return csv.read_csv(io.BytesIO(text), convert_options=csv.ConvertOptions(column_types=COLUMNS))


def insert(shard: int, first: str, count: int) -> Any:
    """Adds a row for each of the shard's workspaces, at each of `count` times two days apart."""
    return rows(
        shard,
        f"""INSERT INTO revisions (workspace_id, created_at, body)
            SELECT w, timestamptz '{first}' + n * interval '2 days', md5(random()::text)
            FROM generate_series(0, {count - 1}) n, generate_series({shard}, {WORKSPACES - 1}, {len(SHARDS)}) w
            RETURNING *""",
    )


class Pipeline:
    def __init__(self) -> None:
        self.store = fs.S3FileSystem(
            endpoint_override=os.environ["AWS_ENDPOINT_URL"],
            region=os.environ["AWS_REGION"],
            access_key=os.environ["AWS_ACCESS_KEY_ID"],
            secret_key=os.environ["AWS_SECRET_ACCESS_KEY"],
        )

    def write(self, table: Any, path: str) -> None:
        parquet.write_table(table, f"shardproof/{path}.parquet", filesystem=self.store)

    def archive(self, table: Any, year: str, name: str) -> None:
        for workspace in table["workspace_id"].unique().to_pylist():
            own = table.filter([value == workspace for value in table["workspace_id"].to_pylist()])
            self.write(own, f"archive/year={year}/workspace={workspace}/{name}")

    def create(self, _: argparse.Namespace) -> None:
        """Makes the databases, with rows of 2024 and 2025."""
        for shard in SHARDS:
            sql("postgres", f"CREATE DATABASE shard{shard}")
            sql(
                f"shard{shard}",
                """CREATE TABLE revisions (workspace_id bigint, revision bigserial, created_at timestamptz NOT NULL,
                                           body text, PRIMARY KEY (workspace_id, revision))""",
            )
            insert(shard, "2024-01-01", 365)

    def export(self, options: argparse.Namespace) -> None:
        """Exports a snapshot of each whole table, in the order of time."""
        for shard in SHARDS:
            table = rows(shard, "SELECT * FROM revisions ORDER BY created_at")
            for start in range(0, len(table), ROWS_PER_EXPORT_FILE):
                part = table.slice(start, ROWS_PER_EXPORT_FILE)
                self.write(part, f"export/{options.year}/shard={shard}/part-{start:05}")

    def backfill(self, options: argparse.Namespace) -> None:
        """Copies a year's rows to the archive, in place of an earlier copy."""
        for shard in SHARDS:
            faulty = options.faulty and shard == 1
            body = "CASE revision WHEN 7 THEN left(body, 8) ELSE body END" if faulty else "body"
            table = rows(
                shard,
                f"""SELECT workspace_id, revision, created_at, {body} AS body FROM revisions
                    WHERE extract(year FROM created_at) = {options.year} AND revision <> {3 if faulty else 0}""",
            )
            self.archive(table, options.year, "backfill")

    def late(self, options: argparse.Namespace) -> None:
        """Adds backdated rows to the databases and the archive, and exports only those."""
        for shard in SHARDS:
            table = insert(shard, f"{options.year}-12-30", 1)
            self.archive(table, options.year, "late")
            self.write(table, f"export/{options.year}/shard={shard}/late")

    def stream(self, options: argparse.Namespace) -> None:
        """Keeps adding rows of a year to both the databases and the archive."""
        for shard in itertools.cycle(SHARDS):
            self.archive(insert(shard, f"{options.year}-06-01", 1), options.year, uuid.uuid4().hex)
            time.sleep(0.5)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("step", choices=["create", "export", "backfill", "late", "stream"])
    parser.add_argument("year", nargs="?", type=int)
    parser.add_argument("--faulty", action="store_true", help="have the backfill lose one row and cut another short")
    options = parser.parse_args()
    getattr(Pipeline(), options.step)(options)


if __name__ == "__main__":
    main()
    # Every file is closed by now. A thread of Arrow's that still runs while Python shuts down can abort the process.
    os._exit(0)
