"""Verifies a large data set on a cluster, checks the answer and prints the figures.

The set is generated into SeaweedFS or, with --templates, made on request by a store on each machine.
Run the same command on every machine at about the same time, each with its own --me. The first control node prints.
Servers and data stay for the next run, until --stop. See docs/scale.md.
"""

import argparse
import hashlib
import json
import os
import random
import re
import resource
import secrets
import signal
import statistics
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from bucket import NAME, WORK, Bucket, Figures, Meetings, until
from deletion import certify_and_release
from estate import Estate
from halfway import HalfwayFaults
from machine import PROGRAMS, TOOLS, Machine, RunError, busy_share, core_ticks
from observer import Observation, Observer, wrong_shards
from spot import SpotLives
from timeline import Timeline

ROOT = TOOLS.parent.parent
DOWNLOADS_IN_FLIGHT = 48
GENERATE_ATTEMPTS = 3


def parse_arguments() -> argparse.Namespace:
    def hosts(text: str) -> list[str]:
        return text.split(",")

    def path(text: str) -> Path:
        return Path(text).resolve()

    parser = argparse.ArgumentParser(prog="scripts/scale-run", description=__doc__)
    add = parser.add_argument
    for role in ("controls", "stores", "workers"):
        add(f"--{role}", type=hosts, required=True, metavar="HOST,...")
    add("--secrets", type=path, required=True, metavar="DIR", help="made once by --make-secrets, and copied to all")
    add("--make-secrets", action="store_true", help="make that folder, and do nothing else")
    add("--me", metavar="HOST", help="this machine")
    add("--dir", type=path, help="this machine's folder for data and logs")
    add("--run", metavar="NAME", help="a name that no earlier run had")
    add("--resume", metavar="NAME", help="go on with that earlier run's job, and keep its finished work")
    add("--rows", default="3000000000")
    add("--workspaces", default="7000000")
    add("--shards", default="150")
    add("--templates", type=path, metavar="DIR", help="make objects on request, from tools/benchmark/templates.py")
    add("--faults", action="store_true", help="halfway, kill the leader and every tenth worker")
    add("--throttle", type=float, metavar="READS/S", help="then throttle each machine to this rate for two minutes")
    add("--release", action="store_true", help="at the end, repair the archive, verify, certify and release")
    add("--active", type=int, metavar="N", help="use only N of the workers")
    add("--skip", type=int, default=0, metavar="N", help="leave out the first N workers")
    add("--swap-after", type=float, metavar="SECONDS", help="then kill half of the active workers, and start the rest")
    add("--lives", type=float, metavar="SECONDS", help="kill and replace each worker after random lives of this mean")
    add("--notice", action="store_true", help="end those lives with SIGTERM, 30 s before SIGKILL")
    add("--seed", type=int, default=1, help="of those lives (default: 1)")
    add("--download", type=float, metavar="SECONDS", help="do not verify: download the set for at most this long")
    add("--generate-only", action="store_true", help="do not verify: only make the set")
    add("--stop", action="store_true", help="stop this machine's servers, and do nothing else")
    add("--slots", type=int, metavar="N", help="confine a worker that starts now to N cores")
    add("--link", type=float, metavar="MB/S", help="limit what this machine receives, until --stop")
    add("--port", type=int, default=9000, help="the first port; each machine takes 12 of its own (default: 9000)")
    add("--build", type=path, metavar="DIR", help="a build or an unpacked release (default: this checkout's)")
    add("--weed", type=path, default=ROOT / ".tools/seaweedfs/bin/weed", metavar="FILE", help="SeaweedFS's program")
    add("generate", nargs="*", metavar="-- OPTION", help="more options for 'shardproof generate', such as --narrow")
    arguments = parser.parse_args()

    everyone = arguments.controls + arguments.stores + arguments.workers
    if any(len(set(named)) < len(named) for named in (arguments.controls, arguments.stores, arguments.workers)):
        parser.error("a host may be named once in each role")
    if not arguments.workers[arguments.skip :][: arguments.active]:
        parser.error("--active and --skip leave no worker")
    if (arguments.faults or arguments.release) and not arguments.templates:
        parser.error("--faults and --release need --templates")
    if arguments.throttle and not arguments.faults:
        parser.error("--throttle needs --faults")
    if arguments.notice and arguments.lives is None:
        parser.error("--notice needs --lives")
    if arguments.lives is not None and (arguments.lives <= 0 or arguments.faults or arguments.swap_after is not None):
        parser.error("--lives must be positive, and goes with neither --faults nor --swap-after")
    if not arguments.make_secrets:
        if arguments.me not in everyone or not arguments.dir:
            parser.error("--dir is required, and --me with one of the hosts")
        if not arguments.stop and not re.fullmatch("[a-z0-9-]+", arguments.run or ""):
            parser.error("--run needs a name of lower-case letters, digits and hyphens")
    return arguments


@dataclass(frozen=True)
class Run:
    machine: Machine
    bucket: Bucket
    meetings: Meetings
    generator_options: list[str]
    active: list[str]
    estate: Estate | None

    @property
    def data_set(self) -> str:
        return "sets/" + hashlib.sha256(" ".join(self.generator_options).encode()).hexdigest()[:8]

    def say(self, line: str) -> None:
        if self.machine.conducts:
            print(line, flush=True)

    def own_bucket(self, name: str) -> Bucket:
        """This machine's part of a bucket."""
        return Bucket(f"http://{self.machine.me}:{self.machine.port(self.machine.me)}", self.bucket.secret, name)

    def start_store(self) -> None:
        machine = self.machine
        machine.start_router()
        if machine.me in machine.stores:
            machine.start_store()
            own = self.own_bucket(NAME)

            # SeaweedFS answers before it has a volume to write to, so only a write shows that it is ready.
            def write() -> str | None:
                own.put("", "")
                return own.put(f"ready/{machine.me}", "ready")

            until(f"SeaweedFS; see {machine.folder}/store.log", write, 300)
        until(f"all stores; see {machine.folder}/router.log", lambda: self.bucket.keys("ready/"), 600)
        if machine.conducts and self.bucket.get(f"runs/{self.meetings.run}/started.json"):
            raise RunError(f"there has been a run named {self.meetings.run}")

    def generate(self) -> None:
        machine = self.machine
        whole = f"{self.data_set}.whole"
        # Unlike a read, a listing tells an absent object from a store that is down.
        found = until("a listing", lambda: self.bucket.keys(whole), 600)
        if self.meetings.meet("started", {"whole": bool(found)})[machine.controls[0]]["whole"]:
            return
        started = time.monotonic()
        writers = list(dict.fromkeys(machine.stores + machine.workers))
        if machine.me in writers:
            part = f"{writers.index(machine.me)}/{len(writers)}"
            command = [machine.launcher, "generate", "--out", f"s3://{NAME}/{self.data_set}", "--part", part]
            command += ["--job-dir", str(machine.folder), *self.generator_options]
            with (machine.folder / "generate.log").open("w") as log:
                # SeaweedFS can lose itself in an object's lock for minutes, and a part may be written again.
                attempts = (
                    subprocess.run(command, env=machine.environment(), stdout=log, stderr=log, check=False)
                    for _ in range(GENERATE_ATTEMPTS)
                )
                if all(attempt.returncode for attempt in attempts):
                    raise RunError(f"generate failed; see {log.name} on {machine.me}")
        self.meetings.meet("generated")
        if machine.conducts:
            self.bucket.put(whole, "whole")
        self.say(f"generated in {time.monotonic() - started:.0f} s on {len(writers)} machines")

    def download(self, seconds: float) -> None:
        """Each active worker fetches its share of the set's files with curl, and throws the bytes away."""
        machine = self.machine
        keys: list[str] = []
        if machine.me in self.active:
            keys = until("a listing", lambda: self.bucket.keys(f"{self.data_set}/"))
            keys = keys[self.active.index(machine.me) :: len(self.active)]
            random.Random(1).shuffle(keys)
        self.meetings.meet("listed")
        figures: Figures = {}
        if keys:
            options = ["--parallel", "--parallel-immediate", "--parallel-max", str(DOWNLOADS_IN_FLIGHT)]
            options += ["--no-progress-meter", "--write-out", "%{stderr}%{size_download}\n"]
            config = "".join(f"url = {self.bucket.url(key)}\noutput = /dev/null\n" for key in keys)
            started = time.monotonic()
            sizes = self.bucket.curl(options, config, seconds).stderr.split()
            figures = {"bytes": sum(map(int, sizes)), "seconds": time.monotonic() - started}
        shares = [share for share in self.meetings.meet("downloaded", figures).values() if share]
        rates = sorted(share["bytes"] / share["seconds"] / 1e6 for share in shares)
        total, longest = sum(share["bytes"] for share in shares), max(share["seconds"] for share in shares)
        self.say(f"{len(shares)} workers downloaded {total / 1e9:.1f} GB in {longest:.1f} s")
        self.say(f"MB/s: {sum(rates):.0f} in all, {rates[0]:.0f} to {rates[-1]:.0f} a worker")

    def verify(self, name: str, swap_after: float | None, faults: HalfwayFaults | None, spot: SpotLives | None) -> None:
        machine = self.machine
        observer = Observer(machine)
        if machine.me in machine.stores and name == self.meetings.run:
            until("an empty work store", self.own_bucket(WORK).empty, 300)
        self.meetings.meet("cleared")
        if machine.me in machine.controls:
            machine.start_control(f"s3://{WORK}/work")
        if machine.me in self.active:
            machine.start_worker()
        else:
            machine.stop("worker")
        self.meetings.meet("placed")
        if machine.conducts:
            until("the workers", lambda: observer.leader_metrics().get("workers") == len(self.active) or None, 300)
        timeline = Timeline(machine)
        self.meetings.meet("ready")

        before = {program: machine.usage(program)[0] for program in PROGRAMS}
        ticks_before = core_ticks()
        observation = None
        if spot:
            spot.begin()
        if machine.conducts:
            job = machine.folder / f"{self.meetings.run}.yaml"
            job.write_text(self.job(name))
            stored = self.estate.stored_bytes() if self.estate else 0
            observation = observer.verify(
                job, name, lambda progress: faults.watch(progress, stored) if faults else None
            )
        elif swap_after is not None and machine.me in machine.workers:
            time.sleep(swap_after)
            if machine.me in self.active[::2]:
                machine.stop("worker", signal.SIGKILL)
            else:
                machine.start_worker()
        if faults:
            faults.join()
        self.meetings.meet("verified")
        lives = spot.end() if spot else {}
        timeline.save(machine.folder / f"{self.meetings.run}.timeline.gz", observation and observation.summary())

        figures: Figures = (
            {"busy": busy_share(ticks_before, core_ticks())} | lives | (faults.figures() if faults else {})
        )
        if faults and "worker" in faults.last_usage:
            del figures["busy"]
        for program in PROGRAMS:
            killed = faults.last_usage.get(program) if faults else None
            cpu_seconds, figures[f"{program} peak"] = killed or machine.usage(program)
            figures[f"{program} cpu"] = max(0, cpu_seconds - before[program])
        usages = self.meetings.meet("measured", figures)
        if observation:
            self.report(observation, usages)

    def repair_and_release(self, name: str) -> None:
        machine = self.machine
        (machine.folder / "repaired").touch()
        self.meetings.meet("repaired")
        if not self.estate:
            return
        self.estate.repaired = True
        job = machine.folder / f"{self.meetings.run}-repaired.yaml"
        job.write_text(self.job(name))
        observation = Observer(machine).verify(job, name, lambda _: None)
        if wrong := wrong_shards(self.expected(), observation.status):
            raise RunError(f"NOT the right answer after the repair, in shards {wrong}")
        self.say(f"after the repair, every shard was VERIFIED in {observation.seconds:.1f} s")
        for phase, length, _ in observation.phases():
            self.say(f"  {phase}: {length:.1f} s")
        self.say(f"counters: {json.dumps(observation.status['counters'])}")
        for line in certify_and_release(machine, job, self.estate):
            self.say(line)

    def job(self, name: str) -> str:
        hosts = dict.fromkeys(self.machine.controls + self.machine.workers)
        if self.estate:
            return self.estate.job(name, [self.machine.estate_url(host) for host in hosts], len(self.active))
        text = until("job.yaml", lambda: self.bucket.get(f"{self.data_set}/job.yaml"), 60)
        counts = until("counts.csv", lambda: self.bucket.get(f"{self.data_set}/counts.csv"), 60)
        (self.machine.folder / "counts.csv").write_text(counts)
        # Each machine reaches the store through its own router. A worker at an unlisted one would be set aside.
        places = json.dumps([self.machine.router_url(host) for host in hosts])
        text = re.sub("(?m)^(source|archive):$", rf"\1:\n  at: {places}", text)
        return re.sub("(?m)^name:.*", f"name: {name}", text)

    def expected(self) -> Any:
        if self.estate:
            return self.estate.expected()
        return json.loads(until("expected.json", lambda: self.bucket.get(f"{self.data_set}/expected.json"), 60))

    def report(self, observation: Observation, usages: dict[str, Figures]) -> None:
        status, seconds, samples = observation.status, observation.seconds, observation.samples
        counters = status["counters"]
        rows = sum(shard["sourceRows"] for shard in status["shards"])
        verified = sum(shard["verdict"] == "VERIFIED" for shard in status["shards"])
        offenders = sum(len(shard.get("offenders") or []) for shard in status["shards"])
        self.say(f"{len(self.active)} workers, {rows:,} source rows, {seconds:.1f} s")
        if replaced := sum(usage.get("replaced", 0) for usage in usages.values()):
            self.say(f"{replaced} workers were replaced")
        self.say(f"{verified} of {len(status['shards'])} shards VERIFIED, {offenders} offending keys")
        if clean := [sample.seconds for sample in samples if sample.verified == verified > 0]:
            self.say(f"clean shards had their verdicts after {clean[0]:.1f} s")
        for phase, length, still in observation.phases():
            self.say(f"  {phase}: {length:.1f} s, progress still for at most {still:.1f} s")
        self.say(f"read {counters['filesRead']:,} files, fetching {counters['bytesFetched'] / 1e9:.1f} GB")
        if self.estate:
            self.say(f"that is {counters['bytesFetched'] / self.estate.stored_bytes():.3f} times the stored bytes")
        self.say(f"{counters['scratchBytes'] / rows:.2f} bytes of scratch a row")
        self.say("the scan's tenths took " + ", ".join(f"{each:.0f}" for each in observation.tenths()) + " s")
        entries = counters["ledgerEntries"]
        self.say(f"{entries} ledger entries, {1000 * entries / counters['filesRead']:.2f} for 1,000 files read")
        heap = max((sample.leader_heap_bytes for sample in samples), default=0)
        self.say(f"leader's heap: at most {heap / 1e6:.0f} MB in use")
        for program in PROGRAMS:
            cpu_seconds = sum(usage[f"{program} cpu"] for usage in usages.values())
            peak = max(usage[f"{program} peak"] for usage in usages.values())
            self.say(f"  {program}: {cpu_seconds:,.0f} CPU s in all, at most {peak / 1e9:.2f} GB resident")
        rate = rows / sum(usage["worker cpu"] for usage in usages.values())
        self.say(f"{rate:,.0f} source rows for each CPU second of the workers")
        for role, hosts in (("worker", self.active), ("store", self.machine.stores)):
            for when in ("busy", "busy before the faults", "busy after the faults"):
                if busy := [usages[host][when] for host in hosts if when in usages[host]]:
                    spread = f"from {min(busy):.0%} to {max(busy):.0%}"
                    self.say(f"{len(busy)} {role} machines were {statistics.mean(busy):.0%} {when}, {spread}")
        self.say(f"counters: {json.dumps(counters)}")
        if wrong := wrong_shards(self.expected(), status):
            raise RunError(f"NOT the generator's answer, in shards {wrong}")
        self.say("exactly the generator's answer")


def make_secrets(machine: Machine) -> None:
    os.umask(0o077)
    init = ["credentials", "init", "--dir", str(machine.secrets), "--controls", machine.members]
    subprocess.run([machine.launcher, *init], check=True, stdout=subprocess.DEVNULL)
    (machine.secrets / "s3").write_text(secrets.token_hex(20))
    machine.make_estate_certificate()


def main() -> None:
    given = parse_arguments()
    build = given.build or Path(subprocess.check_output([ROOT / "shardproof", "--home"], text=True).strip())
    machine = Machine(
        given.me,
        given.controls,
        given.stores,
        given.workers,
        given.dir,
        given.secrets,
        build,
        given.weed,
        given.port,
        given.link,
        given.slots,
    )
    if given.make_secrets:
        make_secrets(machine)
        return
    if given.stop:
        for program in PROGRAMS:
            machine.stop(program)
        return

    machine.folder.mkdir(parents=True, exist_ok=True)
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    bucket = Bucket(machine.router, machine.environment()["AWS_SECRET_ACCESS_KEY"])
    options = ["--rows", given.rows, "--workspaces", given.workspaces, "--shards", given.shards, *given.generate]
    active = machine.workers[given.skip :][: given.active]
    sizes = [given.rows, given.workspaces, given.shards]
    estate = Estate(given.templates, *map(int, sizes)) if given.templates and machine.conducts else None
    run = Run(machine, bucket, Meetings(machine, bucket, given.run), options, active, estate)
    try:
        run.start_store()
        if not given.templates:
            run.generate()
        elif machine.me in machine.controls + machine.workers:
            machine.start_estate([str(given.templates), *sizes])
        if given.download:
            run.download(given.download)
        elif not given.generate_only:
            faults = HalfwayFaults(machine, run.meetings, active, given.throttle) if given.faults else None
            is_spot = given.lives and machine.me in active
            spot = SpotLives(machine, given.lives, given.notice, given.seed) if is_spot else None
            run.verify(given.resume or given.run, given.swap_after, faults, spot)
            if given.release:
                run.repair_and_release(given.resume or given.run)
    except RunError as error:
        run.meetings.fail(str(error))
        raise


if __name__ == "__main__":
    try:
        main()
    except (RunError, OSError, subprocess.CalledProcessError) as failure:
        sys.exit(f"scale-run: {failure}")
