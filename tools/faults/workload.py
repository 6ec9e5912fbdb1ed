"""Concurrent clients and a mutator. A new job joins every so often, so that first runs and first releases meet faults too."""

import itertools
import json
import random
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path

from api import Access
from careless import Careless
from cataloguer import Cataloguer
from clients import CommandClient, HttpClient
from custodian import Custodian
from dataset import RELEASED_SHARDS, REWRITTEN_SHARD, SHARDS, Dataset, Table
from machines import flip_byte
from obligations import OPEN
from record import Json, Recorder
from served import ARCHIVES, SOURCES, ServedTable
from servers import Servers
from stores import FolderStore, Store

NEW_JOB_EVERY_S = 25
NEW_TABLE_EVERY_STEPS = 10
PATIENCE_S = 120
LONGEST_CALM_S = 20
# Whether a job's archive is live, and whether it has a range.
SETTINGS = ((False, False), (True, True), (True, False), (False, True))


class Workload:
    def __init__(
        self, access: Access, inputs: Store, recorder: Recorder, folder: Path, seed: int, servers: Servers | None = None
    ) -> None:
        self._servers = servers
        self._has_long_stories = bool(servers)
        self._access = access
        self._inputs = inputs
        self._recorder = recorder
        self._folder = folder
        self._seed = seed
        self._jobs: list[Dataset] = []
        self._stop = threading.Event()
        self._ended = threading.Event()
        self._stepped = threading.Event()
        self._only_reading = False
        self._threads: list[threading.Thread] = []
        self._readers = itertools.count()
        self._client = self._http("main")

    def start(self, operators: int) -> None:
        self._add_job()
        self._open(self._jobs[0])
        self._add_job()
        self._open(self._jobs[1])
        self._rewritten = Dataset(f"rewritten-{self._seed}", self._inputs, self._recorder, self._folder)
        self._client.verify(self._rewritten, PATIENCE_S)
        if "reply" not in self._client.gate("release", self._rewritten, REWRITTEN_SHARD, None, PATIENCE_S):
            self._recorder.note("stuck", what="a release before the first fault got no answer")
        self._repeat("rewriter", 2, partial(self._rewrite, self._http("rewriter")))
        self._repeat("mutator", 1.2, self._mutate)
        for number in range(operators):
            self._repeat(f"careless-{number}", 0.2, self._careless_steps(number))
            self._repeat(f"custodian-{number}", 0.5, self._custodian_steps(number))
        for archive in ARCHIVES if self._servers else ():
            self._repeat(f"custodian-{archive}", 0.5, partial(self._whole_story, self._served_tables(archive)))
        # A live archive must come to its verdicts under the writer, so that one goes on to the very end.
        self._writer = self._start("writer", 0.4, self._append, self._ended)
        for name in ("verifier-0", "verifier-1"):
            self._repeat(name, 0.5, partial(self._verify, self._http(name)))
        for name in ("gate-0", "gate-1"):
            self._repeat(name, 0.3, partial(self._gate, self._http(name)))
        for server in self._access.servers:
            self.watch(server)
        self._repeat("witness", 1, partial(self._witness, self._http("witness"), []))
        self._repeat("withdrawer", 2, partial(self._withdraw, self._http("withdrawer")))
        self._repeat("auditor", 0.5, partial(self._audit, self._http("auditor")))
        self._repeat("ballast", 0.6, partial(self._ballast, self._http("ballast")))
        self._repeat("command", 3, partial(self._command, CommandClient("command", self._access, self._recorder)))

    def watch(self, server: str) -> None:
        """The reader stays with that node, and so goes on asking a leader that has been deposed or removed."""
        name = f"reader-{next(self._readers)}"
        self._repeat(name, 0.15, partial(self._read, self._http(name), server))

    def keep_catalog(self, work: Path) -> None:
        self._has_long_stories = True
        names = (f"cataloguer-{self._seed}-{number}" for number in itertools.count())
        store = FolderStore(self._folder / "inputs")
        stories = (Cataloguer(name, store, self._http(name), self._recorder, work).story() for name in names)
        steps = itertools.chain.from_iterable(itertools.chain(story, [False]) for story in stories)
        self._repeat("cataloguer", 0.2, lambda _: self._follow(itertools.takewhile(bool, steps)))

    def prepare_reads(self, server: str) -> Callable[[], None]:
        """Connects now, and returns what sends the reads: a paused node makes no handshake, but its sockets fill."""
        clients = [self._http(f"ambush-{number}") for number in range(8)]
        for client in clients:
            client.status(self._jobs[-1], server)

        def send() -> None:
            for client, data in zip(clients, itertools.cycle(self._jobs[-2:])):
                threading.Thread(target=client.status, args=(data, server), daemon=True).start()

        return send

    @contextmanager
    def only_reading(self) -> Iterator[None]:
        """No evidence is removed while another job has a run."""
        self._only_reading = True
        try:
            yield
        finally:
            self._only_reading = False

    def await_step(self) -> None:
        """Spreads the faults over the long stories, which on a busy machine would otherwise end long after them."""
        if self._has_long_stories:
            self._stepped.wait(LONGEST_CALM_S)
            self._stepped.clear()

    def stop(self) -> None:
        self._stop.set()
        self._ended.set()

    def finish(self) -> None:
        """Once the faults have ended, every job must come to its verdicts, and every certificate is presented again."""
        self._stop.set()
        for thread in self._threads:
            thread.join()
        for data in [*self._jobs, self._rewritten]:
            data.repair()
            self._client.verify(data, PATIENCE_S, calm=True)
            if "reply" not in self._client.verify(data, PATIENCE_S, final=True):
                break
            for shard, certificate in data.certificates[-8:]:
                self._client.gate("check", data, shard, certificate, PATIENCE_S)
            self._client.gate("certificate", data, 0, None, PATIENCE_S)
            # This shard's source is whole, so the verify must have rebuilt any evidence that a wipe took.
            fetched = self._client.gate("certificate", data, SHARDS - 1, None, PATIENCE_S, calm=True)
            if certificate := fetched.get("reply", {}).get("certificate"):
                self._client.gate("check", data, SHARDS - 1, certificate, PATIENCE_S, calm=True)
            self._client.history(data)
            self._client.evidence(data, calm=True)
        for data in self._jobs[: len(SETTINGS)]:
            CommandClient("command", self._access, self._recorder).manifest(data, SHARDS - 1)
        self._client.identity()
        self._ended.set()
        self._writer.join()
        self._recorder.note("end")

    def _open(self, data: Dataset) -> None:
        """Puts a withdrawal, a release, a void and a mismatch into even the shortest record."""
        self._client.verify(data, PATIENCE_S)
        self._client.gate("certificate", data, RELEASED_SHARDS[-1], None, PATIENCE_S)
        self._client.gate("certificate", data, SHARDS - 1, None, PATIENCE_S)
        for obligation in _open_obligations(self._client.verify(data, PATIENCE_S), SHARDS - 1):
            self._client.withdraw(data, SHARDS - 1, obligation, PATIENCE_S)
        for shard, certificate in data.certificates[:1]:
            self._client.gate("release", data, shard, certificate, PATIENCE_S)
            data.lose_archive_file()
            self._client.gate("check", data, shard, certificate, PATIENCE_S)
        self._client.status(data)
        self._client.verify(data, PATIENCE_S)

    def _http(self, name: str) -> HttpClient:
        return HttpClient(name, self._access, self._recorder)

    def _repeat(self, name: str, mean_gap_s: float, step: Callable[[random.Random], object]) -> None:
        self._threads.append(self._start(name, mean_gap_s, step, self._stop))

    def _start(
        self, name: str, mean_gap_s: float, step: Callable[[random.Random], object], until: threading.Event
    ) -> threading.Thread:
        def loop() -> None:
            dice = random.Random(f"{self._seed} {name}")
            try:
                while not until.wait(dice.uniform(0, 2 * mean_gap_s)):
                    if name.startswith("reader") or not self._only_reading:
                        step(dice)
            except Exception as failure:
                self._recorder.note("stuck", what=f"{name} failed: {failure!r}")
                raise

        thread = threading.Thread(target=loop, name=name, daemon=True)
        thread.start()
        return thread

    def _add_job(self) -> None:
        name, settings = f"job-{self._seed}-{len(self._jobs)}", SETTINGS[len(self._jobs) % len(SETTINGS)]
        self._jobs.append(Dataset(name, self._inputs, self._recorder, self._folder, *settings))
        self._next_job_at = time.monotonic() + NEW_JOB_EVERY_S

    def _pick(self, dice: random.Random) -> Dataset:
        return dice.choice(self._jobs if dice.random() < 0.1 else self._jobs[-2:])

    def _mutate(self, dice: random.Random) -> None:
        if time.monotonic() > self._next_job_at:
            self._add_job()
        dice.choice(self._jobs[-2:]).mutate(dice)

    def _append(self, dice: random.Random) -> None:
        [data for data in self._jobs if data.has_writer][-1].append(dice)

    def _careless_steps(self, number: int) -> Callable[[random.Random], None]:
        steps = itertools.count(1)

        def new_operator(step: int) -> Careless:
            name = f"careless-{self._seed}-{number}-{step}"
            client = CommandClient(name, self._access, self._recorder)
            return Careless(name, client, self._inputs, self._recorder, self._folder)

        operator = new_operator(0)
        if number == 0:
            operator.open()

        def act(dice: random.Random) -> None:
            nonlocal operator
            operator.step(dice)
            if (step := next(steps)) % NEW_TABLE_EVERY_STEPS == 0:
                operator = new_operator(step)

        return act

    def _whole_story(self, tables: Iterator[Table], _: random.Random) -> None:
        table = next(tables)
        self._follow(Custodian(table, self._http(table.name), self._recorder).story())

    def _follow(self, steps: Iterator[bool]) -> None:
        for _ in steps:
            self._stepped.set()
            while self._only_reading:
                time.sleep(0.1)

    def _served_tables(self, archive: str) -> Iterator[Table]:
        assert self._servers
        for number in itertools.count(self._seed + ARCHIVES.index(archive)):
            source = SOURCES[number % len(SOURCES)]
            yield ServedTable(f"{source.replace(' ', '-')}-to-{archive}-{number}", self._servers, source, archive)

    def _custodian_steps(self, number: int) -> Callable[[random.Random], object]:
        names = (f"custodian-{self._seed}-{number}-{table}" for table in itertools.count())
        stories = (Custodian(Table(name, self._inputs), self._http(name), self._recorder).story() for name in names)
        # Even the shortest record has one whole story.
        if number == 0 and not self._servers:
            all(next(stories))
        steps = itertools.chain.from_iterable(itertools.chain(story, [False]) for story in stories)
        return lambda _: next(steps)

    def _rewrite(self, client: HttpClient, dice: random.Random) -> None:
        """Only the memory of the release stands between these equal sides and a VERIFIED."""
        self._rewritten.rewrite_row(dice)
        client.verify(self._rewritten, 10)
        client.gate("certificate", self._rewritten, REWRITTEN_SHARD, None)
        if dice.random() < 0.5:
            self._rewritten.repair()
            client.verify(self._rewritten, 10)
        self._rewritten.repair()

    def _verify(self, client: HttpClient, dice: random.Random) -> None:
        client.verify(self._pick(dice), 10)

    def _read(self, client: HttpClient, server: str, dice: random.Random) -> None:
        client.status(self._pick(dice), server, pass_on=dice.random() < 0.1)

    def _ballast(self, client: HttpClient, dice: random.Random) -> None:
        """Swells the log with a wide job that has no files, so that snapshots are taken and sent."""
        client.submit(widen(self._jobs[0].job, f"ballast-{self._seed}"))

    def _audit(self, client: HttpClient, dice: random.Random) -> None:
        client.identity()
        client.history(self._pick(dice))

    def _witness(self, client: HttpClient, seen: list[Json], dice: random.Random) -> None:
        """Shows its latest checkpoint, and an older one, as an account does that has been away."""
        seen += client.checkpoints(seen[-1:] + dice.sample(seen, min(1, len(seen))))
        client.members()

    def _withdraw(self, client: HttpClient, dice: random.Random) -> None:
        """Source files go only on releases, so the act is true. For a release itself, it must be refused."""
        data, shard = self._pick(dice), dice.randrange(SHARDS)
        if obligations := _open_obligations(client.status(data), shard):
            client.withdraw(data, shard, dice.choice(obligations))

    def _gate(self, client: HttpClient | CommandClient, dice: random.Random) -> None:
        data = self._pick(dice)
        if data.certificates and dice.random() < 0.3:
            client.gate("check", data, *dice.choice(data.certificates[-10:]))
            return
        shard = dice.randrange(SHARDS)
        certificate = client.gate("certificate", data, shard, None).get("reply", {}).get("certificate")
        if certificate:
            client.gate(
                "release" if shard in RELEASED_SHARDS and dice.random() < 0.4 else "check", data, shard, certificate
            )

    def _command(self, client: CommandClient, dice: random.Random) -> None:
        op = dice.choice(["verify", "status", "gate", "release"])
        data = self._pick(dice)
        held = [pair for pair in data.certificates if pair[0] in RELEASED_SHARDS]
        if op == "release" and held:
            client.gate(op, data, *held[-1])
        elif op in ("verify", "status"):
            client.report(op, data)
        else:
            self._gate(client, dice)


def _open_obligations(status: Json, shard: int) -> list[str]:
    shown = status["reply"]["shards"][shard] if "reply" in status else {}
    return [each["id"] for each in shown.get("obligations", []) if each["state"] in OPEN]


def widen(job: Json, name: str) -> Json:
    """Another job, of over 200 KB and without files."""
    wide = [{"name": f"c{number:0200}", "type": "INT"} for number in range(990)]
    moved: Json = json.loads(json.dumps(job).replace(job["name"], name))
    return moved | {"columns": job["columns"] + wide}


def wipe(work: Store, recorder: Recorder) -> None:
    with recorder.operation("fault", kind="wipe work store"):
        for path in work.paths():
            work.delete(path)


def damage(work: Path, recorder: Recorder, dice: random.Random) -> None:
    """Spares the log's marks, since a false one may close the cluster."""
    with recorder.operation("fault", kind="damage work store"):
        for file in FolderStore(work).paths():
            if "/log-" not in file:
                flip_byte(work / file, dice)
