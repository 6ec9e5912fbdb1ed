"""Times shardproof, DuckDB, Polars, ClickHouse and the floor in turn, as whole processes on the same cores and files.

Use taskset to choose the cores. docs/performance.md describes the workloads.
"""

from __future__ import annotations

import argparse
import json
import os
import statistics
import sys
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path

import contenders
import jvm
from contenders import Data
from dataset import generate
from peers import ENGINES
from process import CORES, Cost, Failed, run
from tables import WORKLOADS


def spread(figures: Sequence[float]) -> str:
    middle = f"{statistics.median(figures):.1f}"
    return middle if len(figures) == 1 else f"{middle} ({min(figures):.1f}-{max(figures):.1f})"


def details(cost: Cost, data: Data) -> str:
    printed = json.loads(cost.output or "{}")
    if "counters" not in printed:
        return "".join(f" {part} {seconds:.1f}" for part, seconds in printed.items())
    counters, stored = printed["counters"], data.expected["bytes"]
    # A build from before that counter, which may be a contender, does not say what it has fetched.
    fetched = f" fetched {counters['bytesFetched'] / stored:.2f}" if "bytesFetched" in counters else ""
    return f" read {counters['bytesRead'] / stored:.2f}{fetched} scratch/row {counters['scratchBytes'] / data.rows:.1f}"


def contender(name: str, data: Data) -> Callable[[], Cost]:
    engine, _, form = name.partition(":")
    if engine in ENGINES:
        return partial(contenders.peer, engine, form == "shared" if form else data.table.shared_threads, data)
    if name == "floor":
        return partial(contenders.floor, data)
    # The launcher of a finished build, so that neither building nor looking for the build is timed.
    home = run([jvm.ROOT / "shardproof" if engine == "shardproof" else engine, "--home"]).output.strip()
    work = contenders.repair_cycle if form == "repair" else contenders.shardproof
    return partial(work, Path(home, "shardproof"), data)


def time_in_turn(names: Sequence[str], data: Data, repeats: int) -> bool:
    """Prints a line for each contender, and says whether all gave the right answer."""
    timers = {name: contender(name, data) for name in names}
    costs: dict[str, list[Cost]] = {name: [] for name in names}
    for _ in range(repeats):
        for name in list(costs):
            try:
                costs[name].append(timers[name]())
            except Failed as failure:
                print(f"  {name}: FAILED: {failure}", flush=True)
                del costs[name]
    for name, each in costs.items():
        cpu, wall = spread([cost.cpu_s for cost in each]), spread([cost.wall_s for cost in each])
        peak = max(cost.peak_bytes for cost in each) / 1e9
        print(f"  {name}: cpu {cpu} wall {wall} peak {peak:.1f} GB{details(each[-1], data)}", flush=True)
    return len(costs) == len(names)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="+", choices=[*WORKLOADS, "all"])
    parser.add_argument("--dir", type=Path, required=True, help="for the data, which is kept: up to 15 GB a workload")
    parser.add_argument("--scale", type=float, default=1.0, help="a factor on rows and tenants")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--repeats", type=int, default=3, help="0 only writes the data")
    parser.add_argument(
        "--contenders",
        default=",".join(["shardproof", *ENGINES, "floor"]),
        help="also the path of another version's launcher, shardproof:repair for a whole cycle with a repair, and"
        " ENGINE:shared or ENGINE:apart for a peer's use of threads (default: %(default)s)",
    )
    options = parser.parse_args()
    os.environ |= {"POLARS_MAX_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}
    jvm.build()
    right = True
    for name in WORKLOADS if "all" in options.workloads else options.workloads:
        data = Data(WORKLOADS[name], options.dir.resolve() / f"{name}-{options.scale:g}-{options.seed}")
        if not (data.folder / "expected.json").exists():
            generate(name, data.folder, options.scale, options.seed)
        size = f"{data.rows:,} rows, {data.expected['files']:,} files, {data.expected['bytes'] / 1e9:.2f} GB"
        print(f"{name}: {size}, {len(data.expected['offenders']):,} offenders, {CORES} cores", flush=True)
        if options.repeats:
            names = options.contenders.split(",")
            parquet_only = ("polars", "clickhouse", "floor") if data.table.source.csv else ()
            right &= time_in_turn([each for each in names if not each.startswith(parquet_only)], data, options.repeats)
    sys.exit(not right)


if __name__ == "__main__":
    main()
