"""Times `verify` on the same rows with plain folders, an Iceberg table or a Delta table as the archive, and with
PostgreSQL as the source. Run it with .tools/writers/bin/python, and use taskset to choose the cores.
"""

# The writers are installed apart from mypy.
# mypy: disable-error-code="import-not-found"

from __future__ import annotations

import argparse
import os
import shlex
import signal
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import replace
from pathlib import Path

import duckdb
import jvm
from process import CORES, Cost, cpu_s, run

from benchmark import spread

FORMS = ("folders", "iceberg", "delta", "postgresql")


def psql(statement: str) -> str:
    return run([jvm.ROOT / ".tools/postgres/bin/psql", "-XAtc", statement]).output


@contextmanager
def source_in_postgres(folder: Path, port: int) -> Iterator[int]:
    """Loads the source into a server of its own, writes that job, and gives the server's process id."""
    command = [str(jvm.ROOT / "scripts/postgres-server"), str(port)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as server:
        try:
            assert server.stdout
            os.environ.update(shlex.split(server.stdout.readline())[1].partition("=")[::2] for _ in range(4))
            rows = duckdb.connect(config={"autoinstall_known_extensions": False}).read_parquet(f"{folder}/source/*")
            columns = ", ".join(f"{name} {kind}" for name, kind in zip(rows.columns, rows.types))
            psql(f"CREATE UNLOGGED TABLE large ({columns})")
            with tempfile.NamedTemporaryFile(dir=folder) as text:
                rows.order("id").write_csv(text.name, header=False)
                psql(f"\\copy large FROM '{text.name}' CSV")
            psql("ALTER TABLE large ADD PRIMARY KEY (id)")
            psql("VACUUM ANALYZE large")
            source = f"database: 'postgresql://postgres@127.0.0.1:{port}/postgres?sslmode=disable', table: large"
            job = (folder / "folders.yaml").read_text()
            (folder / "postgresql.yaml").write_text(job.replace("path: source/", source))
            yield int(psql("SELECT pg_read_file('postmaster.pid')").split()[0])
        finally:
            server.send_signal(signal.SIGTERM)


def verify(launcher: Path, job: Path, server: int | None) -> Cost:
    """Fails unless the shard is VERIFIED. The CPU time includes that of the server's connections."""
    before = cpu_s(server, ended_children=True) if server else 0
    with tempfile.TemporaryDirectory(dir=job.parent.parent) as state:
        cost = run([launcher, "verify", job, "--state", state])
    return replace(cost, cpu_s=cost.cpu_s + cpu_s(server, ended_children=True) - before) if server else cost


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, required=True, help="for the data, which is kept")
    parser.add_argument("--files", type=int, default=200)
    parser.add_argument("--rows", type=int, default=100_000, help="in each file")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--forms", nargs="+", choices=FORMS, default=FORMS)
    parser.add_argument("--port", type=int, default=5433, help="for PostgreSQL")
    parser.add_argument("--launcher", type=Path, default=jvm.ROOT / "shardproof")
    options = parser.parse_args()
    folder = options.dir.resolve() / f"inputs-{options.files}-{options.rows}"
    if not (folder / "delta.yaml").exists():
        jvm.build()
        run([*jvm.java_command("LargeTable", package="input.iceberg"), folder, options.files, options.rows])
    launcher = Path(run([options.launcher, "--home"]).output.strip(), "shardproof")
    costs: dict[str, list[Cost]] = {form: [] for form in options.forms}
    with ExitStack() as stack:
        server = stack.enter_context(source_in_postgres(folder, options.port)) if "postgresql" in costs else None
        for _ in range(options.repeats):
            for form, each in costs.items():
                each.append(verify(launcher, folder / f"{form}.yaml", server))
    print(f"{options.files:,} files of {options.rows:,} rows, {CORES} cores")
    for form, each in costs.items():
        print(f"  {form}: cpu {spread([cost.cpu_s for cost in each])} wall {spread([cost.wall_s for cost in each])}")


if __name__ == "__main__":
    main()
