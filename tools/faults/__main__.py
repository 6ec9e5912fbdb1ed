"""Fault runs against real shardproof processes. See docs/faults.md."""

import argparse
import os
import signal
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path

import checker
import costs
import failover
import fleet_runs
import leaks
import planted
import record
import rollback
from api import Access
from nemesis import Nemesis
from nodes import Cluster, Stuck
from servers import Servers
from stores import FolderStore, open_store
from workload import Workload, wipe

RECORD = "record.jsonl"
# Many JVMs share this machine, and few live long enough to gain from the optimising compiler.
LIGHT_JVM = "-Xmx512m -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2"


def run(options: argparse.Namespace) -> int:
    os.environ.setdefault("SHARDPROOF_JAVA_OPTS", LIGHT_JVM)
    launcher, recorder = prepare(options)
    cluster = Cluster(launcher, options.dir, options.controls, recorder)
    with ExitStack() as ends:
        servers = Servers(options.dir, ends) if options.servers else None
        inputs = servers.store.bucket if servers else FolderStore(options.dir / "inputs")
        workload = Workload(cluster.access, inputs, recorder, options.dir, options.seed, servers)
        nemesis = Nemesis(cluster, workload, recorder, options.dir, options.seed, servers.all if servers else [])
        kinds = nemesis.choose(options.kinds)
        try:
            nemesis.equip(kinds, ends)
            cluster.recover()
            workload.start(options.operators)
            if options.catalog:
                workload.keep_catalog(cluster.work)
            with recorder.operation("load"):
                nemesis.run(options.faults, kinds)
            workload.finish()
            if options.rollback:
                rollback.play(cluster, recorder, options.dir)
            cluster.stop()
            leaks.search(cluster, options.dir, recorder)
        except Stuck as stuck:
            recorder.note("stuck", what=str(stuck))
            for node in cluster.nodes:
                node.print_stacks()
            time.sleep(2)
        finally:
            workload.stop()
            cluster.stop()
    return checker.report(record.read(options.dir / RECORD))


def load(options: argparse.Namespace) -> int:
    launcher, recorder = prepare(options)
    access = Access(launcher, options.server.split(","), options.credential)
    workload = Workload(access, open_store(options.inputs), recorder, options.dir, options.seed)
    workload.start(options.operators)
    if options.wipe_work:
        time.sleep(options.seconds / 2)
        wipe(open_store(options.wipe_work), recorder)
    time.sleep(max(0.0, options.seconds - recorder.now()))
    workload.finish()
    return checker.report(record.read(options.dir / RECORD))


def measure(options: argparse.Namespace) -> int:
    launcher, recorder = prepare(options)
    cluster = Cluster(launcher, options.dir, options.controls, recorder)
    try:
        failover.measure(cluster, recorder, options.dir, options.repeats)
    finally:
        cluster.stop()
    return 0


def measure_costs(options: argparse.Namespace) -> int:
    os.environ.setdefault("SHARDPROOF_JAVA_OPTS", "-Xmx3g -XX:ActiveProcessorCount=2")
    launcher, recorder = prepare(options)
    costs.measure(options.kind, launcher, options.dir, recorder, options.repeats)
    return 0


def play_fleet(options: argparse.Namespace) -> int:
    if not options.scenarios:
        fleet_runs.describe()
        return 0
    options.dir.mkdir(parents=True, exist_ok=True)
    old = options.old and fixed_build(options.old)
    runs = fleet_runs.Runs(fixed_build(options.launcher), old, options.dir, options.clusters, options.light)
    return runs.play(options.scenarios, range(options.seed, options.seed + options.repeats), not options.alone)


def prepare(options: argparse.Namespace) -> tuple[Path, record.Recorder]:
    if options.dir.exists() and any(options.dir.iterdir()):
        sys.exit(f"{options.dir}: give an empty or new folder")
    options.dir.mkdir(parents=True, exist_ok=True)
    os.environ["XDG_STATE_HOME"] = str(options.dir / "state")
    return fixed_build(options.launcher), record.Recorder(options.dir / RECORD)


def fixed_build(launcher: Path) -> Path:
    """The launcher of the present build, so that an edit of the sources cannot change the program halfway."""
    return Path(subprocess.check_output([launcher, "--home"], text=True).strip()) / "shardproof"


def absolute(text: str) -> Path:
    return Path(text).resolve()


def main() -> int:
    common = argparse.ArgumentParser(add_help=False)
    common.add_argument("--dir", type=absolute, required=True, help="a new folder for the record and all else")
    common.add_argument("--launcher", type=absolute, default=Path(__file__).resolve().parents[2] / "shardproof")
    local = argparse.ArgumentParser(add_help=False)
    local.add_argument("--controls", type=int, choices=(3, 5), default=3)
    seeded = argparse.ArgumentParser(add_help=False)
    seeded.add_argument("--seed", type=int, default=1)
    seeded.add_argument("--operators", type=int, default=1, help="how many edit jobs and delete files at random")
    recorded = argparse.ArgumentParser(add_help=False)
    recorded.add_argument("record", type=Path)

    parser = argparse.ArgumentParser(prog="tools/faults", description=__doc__)
    commands = parser.add_subparsers(required=True)
    here = commands.add_parser(
        "run", parents=[common, local, seeded], help="start a cluster here, harm it under load, and check"
    )
    here.add_argument("--faults", type=int, default=50, help="how many to inject")
    here.add_argument(
        "--kinds",
        type=lambda text: text.split(","),
        metavar="KIND[,KIND...]",
        help="such as 'pause leader,fill *' (default: the quick ones that need nothing of the machine)",
    )
    here.add_argument("--servers", action="store_true", help="keep the inputs in S3, tables and a database")
    here.add_argument("--catalog", action="store_true", help="also keep a large archive, and harm its catalog")
    here.add_argument("--rollback", action="store_true", help="end by rolling back all disks and the work store")
    here.set_defaults(do=run)
    remote = commands.add_parser(
        "load", parents=[common, seeded], help="load a cluster that you harm yourself, and check"
    )
    remote.add_argument("--seconds", type=float, default=300)
    remote.add_argument("--server", required=True, metavar="URL[,URL...]")
    remote.add_argument("--credential", type=absolute, required=True, help="an operator's")
    remote.add_argument("--inputs", required=True, metavar="DIR_OR_URL", help="where to write the jobs' files")
    remote.add_argument("--wipe-work", metavar="DIR_OR_URL", help="delete everything below this work store, halfway")
    remote.set_defaults(do=load)
    timing = commands.add_parser(
        "failover", parents=[common, local], help="time fail-over, and the report of a lost majority"
    )
    timing.add_argument("--repeats", type=int, default=10)
    timing.set_defaults(do=measure)
    costing = commands.add_parser("costs", parents=[common], help="measure what one fault costs a running job")
    costing.add_argument("kind", choices=costs.KINDS)
    costing.add_argument("--repeats", type=int, default=1)
    costing.set_defaults(do=measure_costs)
    fleet = commands.add_parser(
        "fleet",
        parents=[common],
        help="see whether a job of a minute ends unaided under a named fault",
        epilog="Time and reads are multiples of an undisturbed run's, which --dir keeps with the tables for later calls."
        " Silence is the longest time without an answer to status, and standstill the longest without a read."
        " The exit status is 1 if a job needed a human or did not end, 2 if a set-up broke, and 3 for a wrong answer.",
    )
    fleet.add_argument("scenarios", nargs="*", help="names or globs; without any, they are listed")
    fleet.add_argument("--old", type=absolute, metavar="LAUNCHER", help="the earlier version, for rolling-upgrade")
    fleet.add_argument("--clusters", type=int, default=1, help="how many at once, each on two cores and 4 GB")
    fleet.add_argument("--seed", type=int, default=1, help="for the store's faults; each repeat adds one")
    fleet.add_argument("--repeats", type=int, default=1)
    fleet.add_argument("--light", action="store_true", help="three workers and a third of the rows, for one core")
    fleet.add_argument("--alone", action="store_true", help="make no undisturbed run")
    fleet.set_defaults(do=play_fleet)
    commands.add_parser("check", parents=[recorded], help="check a record").set_defaults(
        do=lambda o: checker.report(record.read(o.record))
    )
    commands.add_parser(
        "plant", parents=[recorded], help="doctor a clean record once for each rule, and see it caught"
    ).set_defaults(do=lambda o: planted.report(record.read(o.record)))
    options = parser.parse_args()
    # Raising runs the `finally` that ends the nodes.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    return int(options.do(options))


sys.exit(main())
