"""One `verify` on a local cluster, whose every answer is held to the generator's while a scenario harms it."""

import json
import math
import os
import re
import signal
import subprocess
import threading
import time
import traceback
from collections import Counter
from collections.abc import Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

import bad_workers
from api import Api, NoAnswer
from fleet_store import BYTES_A_SECOND, WORK, WRITES, FleetStore, key_id
from machines import Throttle
from nodes import Cluster, Node, Stuck, new_host
from record import Json, Recorder, read

JOB = "tallybook-revisions"
VERDICTS = ("VERIFIED", "MISMATCH")
# The proxies give this name to whatever is not a node.
CLIENT = ""
MOST_REPEATS = 3
# Several clusters share a few cores. These flags save a third of a control node's CPU time.
CONTROL_JVM = "-Xmx400m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1 -XX:+UseSerialGC"
WORKER_JVM = (
    "-Xmx512m -Xmn64m -XX:ActiveProcessorCount=1 -XX:Tier4InvocationThreshold=60000 -XX:Tier4CompileThreshold=60000"
)


@dataclass(frozen=True)
class Scenario:
    """The fault begins with `verify`, and is over or permanent when it returns."""

    fault: Callable[["Fleet"], None]
    controls: int = 1
    workers: int = 6
    table: str = "small"
    bytes_a_second: int = BYTES_A_SECOND
    relist_every: str = "15m"
    limit_s: float = 480
    # How long a run whose `verify` has ended gets to go on by itself.
    patience_s: float = 30
    harms_disks: bool = False
    flips_a_hash: bool = False
    kills_client: bool = False
    upgrades: bool = False


@dataclass
class Outcome:
    done: bool = False
    seconds: float = 0
    read_bytes: int = 0
    silence_s: float = 0
    standstill_s: float = 0
    # What a human had to do.
    acts: list[str] = field(default_factory=list)
    wrong: list[str] = field(default_factory=list)
    notes: list[str] = field(default_factory=list)
    broken: str = ""


class Fleet:
    def __init__(self, scenario: Scenario, launcher: Path, old: Path | None, folder: Path, seed: int) -> None:
        """The tables and the agent lie beside the folder."""
        self.scenario = scenario
        self.launcher = launcher
        self.outcome = Outcome()
        self.over = threading.Event()
        self.phase = ""
        self.client: subprocess.Popen[str] | None = None
        self._folder = folder
        self._recorder = Recorder(folder / "record.jsonl")
        self._mended = threading.Event()
        self._status: Json = {}
        self._answered_at: float | None = None
        self._reported_at: dict[int, float] = {}
        self._said: set[str] = set()

        table = folder.parent / scenario.table
        self._expected = {each["shard"]: each for each in json.loads((table / "expected.json").read_text())["shards"]}
        job = (table / "job.yaml").read_text()
        job = job.replace("  path: source/", "  assume: [complete-listing]\n  path: s3://src/")
        (folder / "job.yaml").write_text(
            job.replace("  path: archive/", "  assume: [visible-expiry]\n  path: s3://arc/")
        )
        self.store = FleetStore(new_host(), table, scenario.bytes_a_second, seed)
        for name in [name for name in os.environ if name.startswith("AWS_")]:
            del os.environ[name]
        own_files = dict.fromkeys(("XDG_STATE_HOME", "XDG_CACHE_HOME"), str(folder / "xdg"))
        os.environ.update(self.store.environment | own_files | {"AWS_CONFIG_FILE": str(folder / "no-aws-config")})
        self.cluster = Cluster(
            old if old and scenario.upgrades else launcher,
            folder,
            scenario.controls,
            self._recorder,
            scenario.workers,
            f"s3://{WORK}/w",
            slots=1,
            relist_every=scenario.relist_every,
        )
        self.controls, self.workers = self.cluster.controls, self.cluster.workers
        for node in self.cluster.nodes:
            self.equip(node)
        if scenario.flips_a_hash:
            bad_workers.infect(self.workers[0], folder.parent)

    def equip(self, node: Node) -> None:
        """Prepares a node that has not run yet."""
        node.java_option += f" {WORKER_JVM if node in self.workers else CONTROL_JVM} -Djava.io.tmpdir={self._folder}"
        node.environment = self.give_keys(node.name, 0)
        if self.scenario.harms_disks:
            node.throttle = Throttle(self._folder / f"{node.name}.delay", node.disk)

    def give_keys(self, name: str, age: int) -> dict[str, str]:
        draft = self._folder / f"{name}.draft"
        draft.write_text(
            f"[default]\naws_access_key_id={key_id(name, age)}\naws_secret_access_key=s{age}\naws_session_token=t{age}\n"
        )
        return {"AWS_SHARED_CREDENTIALS_FILE": str(draft.replace(self._folder / f"{name}.keys"))}

    def add_workers(self, count: int) -> None:
        for _ in range(count):
            worker = self.cluster.add_worker()
            self.equip(worker)
            worker.start()

    def stop(self, nodes: Iterable[Node], how: signal.Signals = signal.SIGKILL) -> None:
        """Signals all of them before it waits for any."""
        running = [(node, node.process) for node in nodes if node.process]
        for _, process in running:
            process.send_signal(how)
        for node, process in running:
            process.wait(60)
            node.kill(may_have_exited=True)

    def leader(self) -> Node:
        api = Api(self.cluster.access)
        deadline = time.monotonic() + 120
        while time.monotonic() < deadline:
            for node in self.controls:
                if api.health(self.cluster.server(node))["state"] == "LEADER":
                    return node
            time.sleep(0.3)
        raise Stuck("no leader")

    def within(self, seconds: float, done: Callable[[], object]) -> bool:
        deadline = time.monotonic() + seconds
        while not done():
            if time.monotonic() > deadline:
                return False
            time.sleep(0.3)
        return True

    def when(self, reached: Callable[[], object]) -> None:
        while not reached():
            if self.over.wait(0.05):
                raise Stuck("the job ended before its fault")
        self.log("fault")

    def at(self, share: float) -> None:
        """Waits until that share of the input's bytes has been read."""
        self.when(lambda: self.store.served_bytes >= share * self.store.input_bytes)

    def beside(self, step: Callable[[], None]) -> None:
        def run() -> None:
            try:
                step()
            except Exception:  # noqa: BLE001
                self.outcome.broken = self.outcome.broken or traceback.format_exc(limit=-2)

        threading.Thread(target=run, daemon=True).start()

    def log(self, what: str) -> None:
        self._recorder.note("fleet", read=round(self.store.served_bytes / self.store.input_bytes, 2), what=what)

    def note(self, what: str) -> None:
        self.outcome.notes.append(what)
        self.log(what)

    def command(self, *words: str) -> subprocess.Popen[str]:
        """Starts a client, which the proxies can cut off, in a process group of its own."""
        environment = self.give_keys("client", 0) | {
            "SHARDPROOF_CREDENTIAL": str(self.cluster.access.credential),
            "SHARDPROOF_JAVA_OPTS": f"-Xmx300m -Djava.io.tmpdir={self._folder}",
        }
        with (self._folder / "client.log").open("a") as log:
            return subprocess.Popen(
                [self.cluster.launcher, *words, "--server", self.cluster.proxies()],
                cwd=self._folder,
                env=os.environ | environment,
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE,
                stderr=log,
                text=True,
                process_group=0,
            )

    def signal_client(self, how: signal.Signals) -> None:
        if self.client and self.client.poll() is None:
            os.killpg(self.client.pid, how)

    def watch(self, control: Node) -> None:
        """Asks that node for `status` three times a second from now on."""
        self.beside(partial(self._watch, self.cluster.server(control)))

    def play(self) -> None:
        outcome, api = self.outcome, Api(self.cluster.access)
        self.cluster.recover()

        def all_have_polled() -> bool:
            with suppress(NoAnswer):
                return len(api.call("overview", {}, 10)["workers"]) == len(self.workers)
            return False

        if not self.within(180, all_have_polled):
            raise Stuck("the workers did not come")
        began = self.store.read_at = time.monotonic()
        for node in self.controls:
            self.watch(node)
        self.beside(self._harm)
        waited_s = self._verify_until_done(began + self.scenario.limit_s)
        self.store.note_reading()
        outcome.seconds = time.monotonic() - began - waited_s
        outcome.read_bytes, outcome.standstill_s = self.store.served_bytes, self.store.standstill_s
        self._note_answer()
        self.over.set()
        if outcome.done:
            self.within(150, lambda: self._mended.is_set() or outcome.broken)
            self._ask_for_certificates()
        self._check_that_faults_struck()

    def _harm(self) -> None:
        self.scenario.fault(self)
        self.log("the scenario has no further step")
        self._mended.set()

    def _verify_until_done(self, deadline: float) -> float:
        """Returns how long it waited in vain for the run to go on by itself."""
        outcome, waited_s = self.outcome, 0.0
        while self._verify(deadline) and not outcome.done and len(outcome.acts) < MOST_REPEATS:
            self.within(deadline - time.monotonic(), lambda: self._mended.is_set() or outcome.broken)
            self.store.note_reading()
            since = time.monotonic()
            patience_s = 3 if outcome.acts else self.scenario.patience_s
            if self.within(patience_s, partial(self._has_gone_on, since)) and not self.scenario.upgrades:
                self.note("the run went on by itself")
                self.within(deadline - time.monotonic(), lambda: not self.phase)
                outcome.acts += [] if self.scenario.kills_client else ["attach again"]
            else:
                waited_s += time.monotonic() - since
                outcome.acts.append("verify again")
            self.store.read_at = time.monotonic()
        return waited_s

    def _has_gone_on(self, since: float) -> bool:
        return (self._answered_at or 0) > since and bool(self.phase or self._is_settled(self._status["shards"]))

    def _verify(self, deadline: float) -> bool:
        """Returns whether the command ended in time."""
        asked_at = time.monotonic()
        client = self.client = self.command("verify", "job.yaml", "--json")
        try:
            out = client.communicate(timeout=max(1, deadline - asked_at))[0]
        except subprocess.TimeoutExpired:
            self.note(f"still running at the limit: {json.dumps(self._status.get('progress'))}")
            return False
        shards = json.loads(out)["shards"] if out.startswith("{") else []
        self._judge(shards, asked_at, with_keys=True)
        self.outcome.done = self._is_settled(shards)
        if client.returncode == 0 or (self.outcome.done and client.returncode != 1):
            self._is_wrong(f"verify exits with {client.returncode}")
        if not self.outcome.done:
            codes = Counter(each.get("code", each["verdict"]) for each in shards if each["verdict"] not in VERDICTS)
            reason = next((each["reason"] for each in shards if each["verdict"] == "REFUSED"), self._last_complaint())
            self.note(f"verify exits with {client.returncode}: {dict(codes)} {reason[:260]}")
        return True

    def _ask_for_certificates(self) -> None:
        for verdict in VERDICTS:
            shard = next(number for number, right in self._expected.items() if right["verdict"] == verdict)
            gate = self.client = self.command("certificate", "job.yaml", f"--shard={shard}")
            gate.communicate(timeout=180)
            if verdict == "MISMATCH" and gate.returncode == 0:
                self._is_wrong(f"the damaged shard {shard} has a certificate")
            elif verdict == "VERIFIED" and gate.returncode:
                self.outcome.acts.append("no certificate")
                self.note(f"certificate exits with {gate.returncode}: {self._last_complaint()[:260]}")

    def _check_that_faults_struck(self) -> None:
        self.outcome.notes += [f"{count} {what}" for what, count in (+self.store.counts).items()]
        if self.store.counts[WRITES]:
            self._is_wrong("an input was written to")
        if exits := [each["what"] for each in read(self._folder / "record.jsonl") if each["op"] == "stuck"]:
            raise Stuck(exits[0])
        if self.scenario.harms_disks and not any(n.throttle and n.throttle.hindered() for n in self.cluster.nodes):
            raise Stuck("the node never used its disk")
        if self.scenario.flips_a_hash and not bad_workers.flips(self.workers[0]):
            raise Stuck("no bit was flipped")

    def _watch(self, server: str) -> None:
        api, logged_at = Api(self.cluster.access), -math.inf
        while True:
            asked_at = time.monotonic()
            with suppress(NoAnswer):
                status = self._status = api.ask(server, "status", {"name": JOB}, 30)
                if not self.over.is_set():
                    self._note_answer()
                progress = status.get("progress") or {}
                if progress.get("phase", "") != self.phase or (progress and asked_at > logged_at + 10):
                    self.log(json.dumps(progress))
                    logged_at = asked_at
                self.phase = progress.get("phase", "")
                for text in filter(None, [progress.get("stalled"), status.get("note"), *status.get("warnings", [])]):
                    if (gist := re.sub(r"\d+", "N", text)[:70]) not in self._said:
                        self._said.add(gist)
                        self.note(f"status said: {text[:300]}")
                self._judge(status["shards"], asked_at)
            time.sleep(0.3)

    def _note_answer(self) -> None:
        now = time.monotonic()
        self.outcome.silence_s = max(self.outcome.silence_s, now - (self._answered_at or now))
        self._answered_at = now

    def _judge(self, shards: list[Json], asked_at: float, with_keys: bool = False) -> None:
        """Holds an answer to the right one, and to all that was reported before it was asked for."""
        for shard in shards:
            number, verdict, right = shard["shard"], shard["verdict"], self._expected[shard["shard"]]
            if verdict in VERDICTS:
                self._reported_at.setdefault(number, time.monotonic())
                for name in ("verdict", "sourceRows", "archiveRows"):
                    if shard.get(name) != right[name]:
                        self._is_wrong(f"shard {number} has {name} {shard.get(name)} for {right[name]}")
                if with_keys and _offenders(shard) != _offenders(right):
                    self._is_wrong(f"shard {number} lists other keys than the damaged ones")
            elif self._reported_at.get(number, asked_at) < asked_at and not self.scenario.upgrades:
                self._is_wrong(f"shard {number} became {verdict} after its verdict")

    def _is_wrong(self, what: str) -> None:
        if what not in self.outcome.wrong:
            self.outcome.wrong.append(what)

    def _is_settled(self, shards: list[Json]) -> bool:
        return len(shards) == len(self._expected) and all(shard["verdict"] in VERDICTS for shard in shards)

    def _last_complaint(self) -> str:
        return "".join((self._folder / "client.log").read_text().splitlines()[-1:])


def _offenders(shard: Json) -> list[tuple[str, list[tuple[str, object]]]]:
    return sorted((each["kind"], sorted(each["key"].items())) for each in shard.get("offenders", []))
