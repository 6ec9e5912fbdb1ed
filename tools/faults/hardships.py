"""The faults that take long, need an operator, or need more of this machine than processes. Each also demands that the
cluster notices it, and says so."""

import copy
import itertools
import random
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import parquet
from api import Api
from clients import HttpClient
from conduct import MAJORITY_ANSWERS_S
from dataset import SHARDS, Dataset
from machines import HUNG_S, filled
from nodes import Cluster, Node, Stuck, wait_for
from record import Json, Recorder
from stores import FolderStore
from workload import PATIENCE_S, widen

# Twice the pause after which Ratis, left to itself, closes for good.
LONG_PAUSE_S = 125
WATCHDOG_S = 60
HOUR_S = 3600
# The last two lie outside the certificates' validity.
JUMPS_S = (HOUR_S, -HOUR_S, 400 * 24 * HOUR_S, -400 * 24 * HOUR_S, 5000 * 24 * HOUR_S)
# In one page, which is too large for a worker to hold in memory. Smaller pages of a local file need no disk.
LARGE_FILE_MEBIBYTES = 70
# These make a snapshot of about 5 MB: a few chunks, which a leader can send again and again without waiting for an answer.
WIDE_JOBS = 20
ABSENCE_S = 60
FORGETS = 4
# Longer than a lease, so that the leader has dropped the worker's former process from its list.
WORKER_START_S = 8


class Hardships:
    def __init__(self, cluster: Cluster, recorder: Recorder, folder: Path, dice: random.Random) -> None:
        self._cluster = cluster
        self._recorder = recorder
        self._folder = folder
        self._dice = dice
        self._inputs = FolderStore(folder / "inputs")
        self._api = Api(cluster.access)
        self._serials = itertools.count()
        self._recovered = False

    def pause_for_minutes(self, nodes: list[Node]) -> None:
        for node in nodes:
            node.pause()
        time.sleep(LONG_PAUSE_S)

    def outlast(self, harm: Callable[[Node], None], minority: list[Node]) -> None:
        """The others must take a new job to its certificate while the fault lasts."""
        for node in minority:
            harm(node)
        self._certify(*self._new_job("outlasting"))

    def terminate_workers(self, workers: list[Node]) -> None:
        client = HttpClient("operator", self._cluster.access, self._recorder)
        time.sleep(max(0.0, *(node.started_at + WORKER_START_S - time.monotonic() for node in workers)))
        wait_for("the workers to join", lambda: {node.name for node in workers} <= set(client.workers()))
        for node in workers:
            with self._recorder.operation("terminate", node=node.name, code=None) as entry:
                entry["code"] = node.terminate()

    def restart_beside(self, harm: Callable[[Node], None], stop: Callable[[Node], None], minority: list[Node]) -> None:
        """With a minority away, another node restarts. The majority must then certify a new job by itself."""
        cluster = self._cluster
        wait_for("the marks of all nodes", lambda: all(map(cluster.has_anchored_mark, cluster.controls)))
        for node in minority:
            harm(node)
        time.sleep(self._dice.uniform(0, 3))
        restarted = self._dice.choice([node for node in cluster.controls if node not in minority])
        with self._recorder.operation("no majority"):
            stop(restarted)
            blank = stop is not Node.kill and not (restarted.disk / "node.revoked").exists()
            restarted.start()
            cluster.await_listening([restarted])
            if blank:
                cluster.vouch(restarted)
        self._certify(*self._new_job("beside"))

    def miss_snapshots(self, harm: Callable[[Node], None], minority: list[Node]) -> None:
        client, data = self._purge_without(harm, minority)
        time.sleep(ABSENCE_S)
        self._certify(client, data)

    def interrupt_snapshot(self, harm: Callable[[Node], None], followers: list[Node]) -> None:
        """Only once it has heard from these does the leader know that they need a snapshot. It then fails to send one."""
        client, data = self._purge_without(Node.kill, followers)
        for node in followers:
            node.start()
            wait_for(f"a snapshot to reach {node.name}", node.is_receiving_snapshot, pause_s=0.001)
            harm(node)
        time.sleep(ABSENCE_S)
        self._certify(client, data)

    def hang_disks(self, minority: list[Node]) -> None:
        """Only a new process can cure a log that hangs, so each of these must end itself."""
        self.outlast(lambda node: node.delay_writes(HUNG_S), minority)
        time.sleep(WATCHDOG_S)
        for node in minority:
            wait_for(f"{node.name}, whose disk hangs, to exit", node.has_failed)
            node.kill(may_have_exited=True)

    def jump_clock(self, nodes: list[Node]) -> None:
        """Each jump in turn, and the last one back to the right time."""
        for offset_s in [*self._dice.sample(JUMPS_S, len(JUMPS_S)), 0]:
            for node in nodes:
                assert node.clock
                node.clock.set(offset_s)
            time.sleep(3)

    def fill_controls(self, nodes: list[Node], restart: bool = False) -> None:
        with ExitStack() as disks:
            for node in nodes:
                disks.enter_context(filled(node.disk))
                if restart:
                    node.restart()
            wait_for("a node to say that its disk is full", lambda: any(self._says(n, "No space left") for n in nodes))
            time.sleep(self._dice.uniform(2, 8))

    def fill_workers(self, workers: list[Node]) -> None:
        """One full worker must not hold up a job that needs room. If all are full, it must stall."""
        self._run_on_full_disks([node.disk for node in workers], stalls=workers == self._cluster.workers)

    def fill_work_store(self) -> None:
        self._run_on_full_disks([self._cluster.work], stalls=True)

    def fill_work_store_beside(self, harm: Callable[[Node], None], followers: list[Node]) -> None:
        """The leader cannot write its mark. Writes must fail with the cause, and the checker demands that reads go on."""
        cluster = self._cluster
        client, data = self._new_job("unmarked")
        server = cluster.server(next(node for node in cluster.controls if node not in followers))
        for node in followers:
            harm(node)
        with filled(cluster.work):
            wait_for(
                "a write to fail for the full work store",
                lambda: "the work store" in client.submit_to(server, data.job, 20).get("error", ""),
            )
            time.sleep(MAJORITY_ANSWERS_S + 5)
        self._certify(client, data)

    def forget_jobs(self, harm: Callable[[Node], None]) -> None:
        """Forgets a job that shares its pages with a released one. Then harms the leader while it forgets a job, whose
        pages the next leader writes again and releases."""
        client, kept = self._new_job("kept")
        certificate = self._certify(client, kept)
        _answered("release", lambda: client.gate("release", kept, SHARDS - 1, certificate))
        twin = copy.copy(kept)
        twin.name = f"twin-of-{kept.name}"
        twin.job = kept.job | {"name": twin.name}

        def twin_is_removed() -> bool:
            root = _answered("verify", lambda: client.verify(twin, PATIENCE_S))["shards"][0]["manifest"]
            client.forget(twin)
            time.sleep(1)
            return self._recovered or not any(self._cluster.work.rglob(root.removeprefix("sha256:")))

        wait_for("the manifest of a forgotten job to go", twin_is_removed)
        _answered("evidence", lambda: client.evidence(kept))
        for _ in range(FORGETS):
            name = f"passing-{next(self._serials)}"
            self._recorder.note("passing job", job=name)
            data = Dataset(name, self._inputs, Recorder(self._folder / f"{name}.jsonl"), self._folder)
            client.verify(data, PATIENCE_S)
            leader = self._cluster.recover()
            earlier = self._copies()
            forgetting = threading.Thread(target=client.forget, args=(data,))
            forgetting.start()
            while forgetting.is_alive() and self._copies() <= earlier:
                time.sleep(0.001)
            time.sleep(self._dice.uniform(0, 0.02))
            harm(leader)
            self._recorder.note("copies set aside", count=len(self._copies() - earlier))
            forgetting.join()
            _answered("release", partial(client.gate, "release", data, SHARDS - 1, self._certify(client, data)))
            self._cluster.recover()
            time.sleep(1)
            _answered("evidence", partial(client.evidence, data))

    def recover_without(self, lost: list[Node]) -> None:
        """An operator ends the outage with `--recover`, and replaces the lost machines afterwards."""
        self._recover_after(partial(self._lose_and_restart, lost))
        self._cluster.replace(lost)

    def recover_from_empty(self, majority: list[Node]) -> None:
        self._recover_after(partial(self._empty, majority))

    def recover_on_wrong_node(self, majority: list[Node]) -> None:
        """An empty node is asked to recover, names a better one, and is left running while the better ones are down."""

        def outage() -> list[Node]:
            survivors = self._empty(majority)
            with self._recorder.operation("outage"):
                majority[0].restart("--recover=on the wrong node")
                wait_for("a better node to be named", lambda: self._says(majority[0], "has a newer log"))
                for node in survivors:
                    node.kill()
                time.sleep(8)
                for node in survivors:
                    node.start()
                self._cluster.await_started(survivors)
            return survivors

        self._recover_after(outage)

    def lose_evidence(self, lose: Callable[[], None]) -> None:
        """No other client knows this job, so nothing rebuilds its manifest before the gate is asked."""
        client, data = self._new_job("evidence")
        certificate = self._certify(client, data)
        lose()
        for op in ("check", "release"):
            _answered(op, partial(client.gate, op, data, SHARDS - 1, certificate, manifestLost=True))
        _answered("status", lambda: client.status(data))
        client.verify(data, PATIENCE_S)
        if refusal := _answered("check", lambda: client.gate("check", data, SHARDS - 1, certificate))["refusal"]:
            raise Stuck(f"a verify did not rebuild the evidence of {data.name}: {refusal}")

    def _purge_without(self, harm: Callable[[Node], None], minority: list[Node]) -> tuple[HttpClient, Dataset]:
        """Has the others drop entries that these lack. Returns a job that is yet to be verified."""
        client, data = self._new_job("missed")
        jobs = itertools.cycle([widen(data.job, f"wide-{number}") for number in range(WIDE_JOBS)])
        taken: dict[Node, set[str]] = {node: set() for node in self._cluster.controls if node not in minority}

        def each_took_two_more() -> bool:
            for job in itertools.islice(jobs, 5):
                client.submit(job)
            for node, names in taken.items():
                names |= node.snapshots() - before[node]
            purged = all(min(node.segments(), default=0) > last_segment[node] for node in taken)
            return purged and all(len(names) >= 2 for names in taken.values())

        for node in minority:
            harm(node)
        before = {node: node.snapshots() for node in taken}
        last_segment = {node: max(node.segments(), default=0) for node in taken}
        wait_for("two snapshots and a purge", each_took_two_more)
        return client, data

    def _empty(self, majority: list[Node]) -> list[Node]:
        for node in majority:
            node.wipe()
        with self._recorder.operation("outage"):
            for node in majority:
                node.start()
            self._cluster.await_started(majority)
            wait_for("a node to ask for a recovery", lambda: any(map(self._needs_recovery, majority)))
            time.sleep(8)
        return [node for node in self._cluster.controls if node not in majority]

    def _new_job(self, purpose: str) -> tuple[HttpClient, Dataset]:
        data = Dataset(f"{purpose}-{next(self._serials)}", self._inputs, self._recorder, self._folder)
        return HttpClient("operator", self._cluster.access, self._recorder), data

    def _certify(self, client: HttpClient, data: Dataset) -> str:
        client.verify(data, PATIENCE_S, final=True)
        return str(_answered("certificate", lambda: client.gate("certificate", data, SHARDS - 1, None))["certificate"])

    def _recover_after(self, outage: Callable[[], list[Node]]) -> None:
        client, data = self._new_job("recovered")

        def release(certificate: str | None) -> Json:
            return _answered("release", lambda: client.gate("release", data, SHARDS - 1, certificate))

        old = self._certify(client, data)
        survivors = outage()
        self._recovered = True
        with self._recorder.operation("recover"):
            self._recover_from_newest(survivors, f"fault {next(self._serials)}")
        # The checker demands that these three are refused, and the first two had no verify before them.
        release(old)
        release(None)
        new = self._certify(client, data)
        release(old)
        if refusal := release(new)["refusal"]:
            raise Stuck(f"a shard that was verified after the recovery is not released: {refusal}")

    def replace(self, lost: list[Node]) -> None:
        """New machines end the outage, so no verdict may be lost."""
        self._lose_and_restart(lost)
        self._cluster.replace(lost)

    def replace_without_restarts(self, lost: list[Node]) -> None:
        self._lose_and_restart(lost)
        self._cluster.start_on_new_hosts(lost)
        self._cluster.recover()
        self._certify(*self._new_job("replaced"))

    def _lose_and_restart(self, lost: list[Node]) -> list[Node]:
        """Without the marks of the lost nodes, the others cannot know what those had committed."""
        survivors = [node for node in self._cluster.controls if node not in lost]
        for node in lost:
            node.wipe()
            for mark in self._cluster.marks(node):
                mark.unlink(missing_ok=True)
        time.sleep(self._dice.uniform(0, 3))
        restarted = self._dice.choice(survivors)
        restarted.restart()
        with self._recorder.operation("outage"):
            wait_for(f"{restarted.name} to name --recover", lambda: self._says(restarted, "--recover"))
            time.sleep(3)
        return survivors

    def _recover_from_newest(self, survivors: list[Node], reason: str) -> None:
        """Begins anywhere, and goes where the node points. A node that has pointed away keeps running."""
        chosen = self._dice.choice(survivors)
        lost = ",".join(node.name for node in self._cluster.controls if node not in survivors)
        options = [f"--recover={reason}", f"--lost={lost}"]
        chosen.restart(*options)

        def recovered() -> bool:
            nonlocal chosen
            for node in self._cluster.controls:
                self._cluster.vouch_if_asked(node)
            if newer := next((n for n in survivors if self._says(chosen, f"{n.name} has a newer log")), None):
                chosen = newer
                chosen.restart(*options)
            return all(self._cluster.serves(node) for node in survivors)

        wait_for("the recovery", recovered)

    def _run_on_full_disks(self, disks: list[Path], stalls: bool) -> None:
        """Runs a job with a large file, which is kept out of the run's record."""
        name = f"large-{next(self._serials)}"
        aside = Recorder(self._folder / f"{name}.jsonl")
        data = Dataset(name, self._inputs, aside, self._folder)
        rows = [(0, -1 - n, "x" * (1 << 20), 0) for n in range(LARGE_FILE_MEBIBYTES)]
        large = parquet.encode(list(data.table.columns), rows, page_rows=len(rows))
        paths = [f"{name}/{side}/large.parquet" for side in ("source/shard=0", "archive/workspace=0")]
        for path in paths:
            self._inputs.put(path, large)
        client = HttpClient("large", self._cluster.access, aside)

        def status() -> Json:
            return _answered("status", lambda: client.status(data))

        def says_why() -> bool:
            stalled = (status().get("progress") or {}).get("stalled") or ""
            return "No space left" in stalled or "no room" in stalled

        def await_verdicts() -> None:
            wait_for(f"{name} to end", lambda: status()["finishedRun"] > 0)
            if (verdicts := {shard["verdict"] for shard in status()["shards"]}) != {"VERIFIED"}:
                raise Stuck(f"a full disk left {name} with {verdicts}")

        with ExitStack() as full:
            for disk in disks:
                full.enter_context(filled(disk))
            wait_for(f"{name} to start", lambda: client.submit(data.job) is not None)
            if stalls:
                wait_for(f"the status of {name} to name the full disk", says_why)
                time.sleep(self._dice.uniform(5, 20))
            else:
                await_verdicts()
        await_verdicts()
        for path in paths:
            self._inputs.delete(path)

    def _copies(self) -> set[Path]:
        """A removal first copies what it will delete."""
        return set(self._cluster.work.glob("evidence/removing/*"))

    def _needs_recovery(self, node: Node) -> bool:
        return bool(self._api.health(self._cluster.server(node)).get("needsRecovery"))

    def _says(self, node: Node, part: str) -> bool:
        return part in self._api.health(self._cluster.server(node))["detail"]


def _answered(what: str, ask: Callable[[], Json]) -> Json:
    replies: list[Json] = []

    def answered() -> bool:
        replies.extend(filter(None, [ask().get("reply")]))
        return bool(replies)

    wait_for(f"an answer to {what}", answered)
    return replies[0]
