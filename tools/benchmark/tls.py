"""Times one job from an S3 server over TLS and from local files, on a warm worker and as a cold process.

Each launcher gets a cluster with one worker, and they take turns. The server, the control nodes and the client run on
other cores than the workers. The data is what `scripts/benchmark --repeats 0` wrote. Every answer is checked.
"""

from __future__ import annotations

import argparse
import itertools
import json
import re
import shutil
import subprocess
import tempfile
from collections import defaultdict
from collections.abc import Iterator, Mapping
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, replace
from pathlib import Path
from statistics import median

import jvm
from contenders import Data
from process import Cost, cpu_s, run
from tables import WORKLOADS

NUMBERS = itertools.count()


@dataclass(frozen=True)
class Bench:
    data: Data
    scratch: Path
    variables: Mapping[str, str]
    options: argparse.Namespace

    @property
    def roots(self) -> dict[str, str]:
        remote = {} if self.options.no_tls else {"tls": "s3://data"}
        return remote | ({} if self.options.no_local else {"local": str(self.data.folder)})

    def verify(self, cores: str, launcher: Path, root: str, *flags: object) -> Cost:
        """Each job has a new name, so that nothing of an earlier one is used again."""
        text = re.sub(r"^name: .*", f"name: job-{next(NUMBERS)}", (self.data.folder / "job.yaml").read_text())
        counts = "".join(f"{shard},{rows}\n" for shard, rows in enumerate(self.data.expected["sourceRows"]))
        (self.scratch / "counts.csv").write_text("shard,rows\n" + counts)
        text = text.replace("source: {", "source: {rows: counts.csv, ")
        shutil.copy(self.data.folder / "shards.csv", self.scratch)
        job = self.scratch / "job.yaml"
        job.write_text(text.replace('path: "', f'path: "{root}/'))
        cost = run(["taskset", "-c", cores, launcher, "verify", job, "--json", *flags], self.variables, exits=(0, 1))
        self.data.check(json.loads(cost.output))
        return cost


@dataclass(frozen=True)
class Cluster:
    bench: Bench
    launcher: Path
    servers: str
    worker: int

    def verify(self, root: str) -> Cost:
        """The wall time is the client's, and the CPU time and memory are the worker's."""
        before_s = cpu_s(self.worker)
        cost = self.bench.verify(self.bench.options.server_cores, self.launcher, root, "--server", self.servers)
        peak_kb = Path(f"/proc/{self.worker}/status").read_text().partition("VmHWM:")[2].split()[0]
        return replace(cost, cpu_s=cpu_s(self.worker) - before_s, peak_bytes=int(peak_kb) * 1024)


@contextmanager
def server(data: Data, scratch: Path, options: argparse.Namespace) -> Iterator[Bench]:
    # Under the product's compiler thresholds, the server's cipher would stay slow for a whole job.
    java = [word for word in jvm.java_command("")[:-1] if not word.startswith("@")]
    java += ["--enable-native-access=ALL-UNNAMED", "shardproof.store.server.FolderServer"]
    arguments = [data.folder, scratch / "keys", str(options.delay_ms), options.checksum]
    command = ["taskset", "-c", options.server_cores, *java, *arguments]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        assert process.stdout
        variables = dict(json.loads(process.stdout.readline()))
        variables["SHARDPROOF_JAVA_OPTS"] += f" {options.java_options}"
        yield Bench(data, scratch, variables, options)


@contextmanager
def cluster(bench: Bench, launcher: Path) -> Iterator[Cluster]:
    folder = bench.scratch / f"cluster-{next(NUMBERS)}"
    work = ["--work", f"s3://data/{folder.name}"] if bench.options.work_in_s3 else []
    up = ["cluster", "up", "--dir", folder, "--controls", 1, "--workers", 1, *work]
    run(["taskset", "-c", bench.options.cores, launcher, *up], bench.variables)
    try:
        described = json.loads((folder / "cluster.json").read_text())
        pids = {node["role"]: node["pid"] for node in described["nodes"]}
        run(["taskset", "-a", "-c", "-p", bench.options.server_cores, pids["control"]])
        signed_in = replace(bench, variables={**bench.variables, **described["env"]})
        yield Cluster(signed_in, launcher, described["servers"], pids["worker"])
    finally:
        run([launcher, "cluster", "down", "--dir", folder])


def time_warm(bench: Bench) -> Iterator[tuple[Path, str, Cost]]:
    with ExitStack() as stack:
        clusters = [stack.enter_context(cluster(bench, launcher)) for launcher in bench.options.launchers]
        for turn in range(bench.options.warmups + bench.options.repeats):
            for (name, root), each in itertools.product(bench.roots.items(), clusters):
                yield (
                    each.launcher,
                    f"{'warming' if turn < bench.options.warmups else 'warm'} {name}",
                    each.verify(root),
                )


def time_cold(bench: Bench) -> Iterator[tuple[Path, str, Cost]]:
    for (name, root), launcher in itertools.product(bench.roots.items(), bench.options.launchers):
        state = bench.scratch / f"state-{next(NUMBERS)}"
        yield launcher, f"cold {name}", bench.verify(bench.options.cores, launcher, root, "--state", state)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data", type=Path, help="a workload's folder, such as DIR/wide-0.3-1")
    parser.add_argument("--launchers", nargs="+", type=Path, default=[jvm.ROOT / "shardproof"])
    parser.add_argument("--cores", default="0-7", help="of the workers")
    parser.add_argument("--server-cores", default="8-15")
    parser.add_argument("--delay-ms", type=int, default=30, help="of each request")
    parser.add_argument("--checksum", default="CRC64NVME", help="of each object; or NONE, or COLD for an MD5 as ETag")
    parser.add_argument(
        "--work-in-s3", action="store_true", help="puts the work store on the server, for local jobs too"
    )
    parser.add_argument("--warmups", type=int, default=2, help="pairs of jobs before a worker counts as warm")
    parser.add_argument("--repeats", type=int, default=3, help="of the warm jobs; 0 starts no worker")
    parser.add_argument("--no-cold", action="store_true")
    parser.add_argument("--no-tls", action="store_true")
    parser.add_argument("--no-local", action="store_true")
    parser.add_argument("--java-options", default="")
    options = parser.parse_args()
    jvm.build()
    options.launchers = [
        Path(run([each.resolve(), "--home"]).output.strip(), "shardproof") for each in options.launchers
    ]
    cores = int(run(["taskset", "-c", options.cores, "nproc"]).output)
    data = Data(WORKLOADS[options.data.name.rsplit("-", 2)[0]], options.data.resolve())
    costs = defaultdict(list)
    with tempfile.TemporaryDirectory() as name, server(data, Path(name), options) as bench:
        runs = itertools.chain(time_warm(bench) if options.repeats else (), () if options.no_cold else time_cold(bench))
        for launcher, kind, cost in runs:
            print(f"{launcher} {kind}: {cost.cpu_s:.1f} CPU s in {cost.wall_s:.1f} s", flush=True)
            costs[launcher, kind].append(cost)
    print(f"Medians of {data.rows:,} rows on {cores} cores:")
    for (launcher, kind), each in sorted(costs.items()):
        if not kind.startswith("warming"):
            busy = median(cost.cpu_s / cost.wall_s / cores for cost in each)
            print(
                f"{launcher} {kind}: {data.rows / median(cost.cpu_s for cost in each):,.0f} rows a CPU second,"
                f" {median(cost.wall_s for cost in each):.1f} s, {busy:.0%} busy,"
                f" peak {max(cost.peak_bytes for cost in each) / 1e9:.1f} GB"
            )


if __name__ == "__main__":
    main()
