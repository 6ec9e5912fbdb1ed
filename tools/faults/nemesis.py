"""Injects one fault after another. Some disk always keeps every acknowledged entry, so no recovery may lose one."""

import random
import sys
import time
from collections.abc import Callable
from contextlib import ExitStack, nullcontext
from fnmatch import fnmatchcase
from functools import partial
from pathlib import Path

from bad_workers import BadWorkers
from checker import WORK_STORE_LOSSES
from hardships import Hardships
from machines import HUNG_S, Clock, Throttle, small_disk
from members import Members
from nodes import Cluster, Node
from record import Recorder
from servers import Server
from stores import FolderStore
from workload import Workload, damage, wipe

# These leave the ledger larger, so each deck deals them last.
SWELLING = "* snapshot*"
# These need more of the machine, or take longer.
ON_REQUEST = (
    "fill *",
    "jump clock *",
    "slow *",
    "* for minutes",
    "* for a whole job",
    "* on the wrong node",
    "* without restarts",
    "* amid forget",
    "change members *",
    "bad worker *",
    SWELLING,
)
# Nothing may be answered while these last. A cut is not among them, since a proxy may fail to find a connection's owner.
OUTAGES = ("kill majority", "pause majority", "kill all nodes", "pause all nodes")
# While these last, a majority may be down, cut apart, without the newest entries or without its work store.
NO_MAJORITY = (
    "* majority*",
    "* all nodes*",
    "* all control nodes",
    "*outvote",
    "*restart all",
    "lose *",
    "recover *",
    "replace *",
    "fill work store",
)


class Nemesis:
    def __init__(
        self, cluster: Cluster, workload: Workload, recorder: Recorder, folder: Path, seed: int, servers: list[Server]
    ) -> None:
        self._servers = servers
        self._cluster = cluster
        self._workload = workload
        self._recorder = recorder
        self._dice = random.Random(f"{seed} nemesis")
        self._folder = folder
        self._hardships = Hardships(cluster, recorder, folder, self._dice)
        self._leader = cluster.controls[0]
        self._followers: list[Node] = []
        self._minority = len(cluster.controls) // 2
        self._kinds: list[str] = []
        self._mounts = ExitStack()
        self._members = Members(cluster, recorder, self._dice, self._welcome)
        self._bad_workers = BadWorkers(cluster, recorder, self._dice)
        self._work = FolderStore(cluster.work)

    def choose(self, patterns: list[str] | None) -> list[str]:
        known = list(self._faults())
        if not patterns:
            return [kind for kind in known if not any(fnmatchcase(kind, pattern) for pattern in ON_REQUEST)]
        matches = [[kind for kind in known if fnmatchcase(kind, pattern)] for pattern in patterns]
        if not all(matches):
            sys.exit("--kinds takes these: " + ", ".join(known))
        return [kind for kinds in matches for kind in kinds]

    def equip(self, kinds: list[str], mounts: ExitStack) -> None:
        """Gives the nodes, before they start, the disks and clocks that these faults need."""
        self._kinds, self._mounts = kinds, mounts
        if self._deals("fill"):
            mounts.enter_context(small_disk(self._cluster.work))
        if self._deals("bad worker"):
            self._bad_workers.equip(self._folder)
        for node in self._cluster.nodes:
            self._equip(node)

    def _welcome(self, control: Node) -> None:
        self._equip(control)
        self._workload.watch(self._cluster.server(control))

    def _equip(self, node: Node) -> None:
        if self._deals("fill"):
            self._mounts.enter_context(small_disk(node.disk))
        if self._deals("jump clock"):
            node.clock = Clock(self._folder / f"{node.name}.clock")
        if self._deals("slow", "hang") and node in self._cluster.controls:
            node.throttle = Throttle(self._folder / f"{node.name}.delay", node.disk / "log")

    def _deals(self, *verbs: str) -> bool:
        return any(kind.startswith(verbs) for kind in self._kinds)

    def run(self, count: int, kinds: list[str]) -> None:
        """Deals from a shuffled deck, so that a long run has each kind of fault about equally often."""
        for node in self._cluster.nodes:
            node.copy_disk()
        faults = self._faults()
        deck: list[str] = []
        last = [kind for kind in kinds if fnmatchcase(kind, SWELLING)]
        first = [kind for kind in kinds if kind not in last]
        for _ in range(count):
            deck = deck or self._dice.sample(last, len(last)) + self._dice.sample(first, len(first))
            kind = deck.pop()
            self._workload.await_step()
            self._wait(0.5, 2)
            self._leader = self._cluster.recover()
            self._followers = [node for node in self._cluster.controls if node is not self._leader]
            self._dice.shuffle(self._followers)
            if kind in WORK_STORE_LOSSES:
                faults[kind]()
                continue
            excused = any(fnmatchcase(kind, pattern) for pattern in NO_MAJORITY)
            with self._recorder.operation("no majority") if excused else nullcontext():
                with self._recorder.operation(
                    "fault", kind=kind, leader=self._leader.name, followers=[n.name for n in self._followers]
                ):
                    faults[kind]()
                    with self._recorder.operation("outage") if kind in OUTAGES else nullcontext():
                        self._wait(0.2, 3.5)
                    for server in self._servers:
                        server.start()
                self._cluster.heal(lose_held_bytes=self._dice.random() < 0.5)
                self._cluster.end_faults()
                self._cluster.await_listening(self._cluster.controls)
            with self._recorder.operation("recovery", kind=kind):
                self._cluster.recover()
            self._dice.choice(self._cluster.nodes).copy_disk()

    def _faults(self) -> dict[str, Callable[[], None]]:
        cluster = self._cluster
        groups: dict[str, Callable[[], list[Node]]] = {
            "leader": lambda: [self._leader],
            "followers": lambda: self._followers[: self._minority],
            "minority with leader": lambda: [self._leader, *self._followers[: self._minority - 1]],
            "worker": lambda: [self._dice.choice(cluster.workers)],
            "all workers": lambda: cluster.workers,
            "majority": lambda: self._dice.sample(cluster.controls, self._minority + 1),
            "all nodes": lambda: cluster.nodes,
        }
        any_group = list(groups)
        groups["all control nodes"] = lambda: cluster.controls
        minorities = ["leader", "followers", "minority with leader", "worker"]
        harms: dict[str, tuple[Callable[[Node], None], list[str]]] = {
            "kill": (Node.kill, any_group),
            "pause": (Node.pause, any_group),
            "roll back": (Node.roll_back, minorities),
            "wipe": (Node.wipe, minorities),
            "damage": (lambda node: node.damage(self._dice), minorities[:-1]),
            "cut off": (lambda node: cluster.separate([node], cluster.nodes), [*minorities, "all nodes"]),
            "mute": (lambda node: cluster.cut([node], cluster.nodes), minorities),
            "deafen": (lambda node: cluster.cut(cluster.nodes, [node]), minorities),
        }

        def strike(harm: Callable[[Node], None], group: str) -> None:
            for node in groups[group]():
                harm(node)

        faults: dict[str, Callable[[], None]] = {
            f"{verb} {group}": partial(strike, harm, group)
            for verb, (harm, targets) in harms.items()
            for group in targets
        }
        for verb in ("roll back", "wipe"):
            harm = harms[verb][0]
            faults[f"{verb} and outvote"] = partial(self._outvote, harm)
            faults[f"{verb} and restart all"] = partial(self._restart_all, harm)

        def inflict(hardship: Callable[[list[Node]], None], group: str) -> None:
            hardship(groups[group]())

        hardships = self._hardships
        trials: list[tuple[str, Callable[[list[Node]], None], list[str]]] = [
            ("lose {} and recover", hardships.recover_without, ["minority with leader", "followers"]),
            ("lose {} and replace", hardships.replace, ["minority with leader", "followers"]),
            ("terminate {}", hardships.terminate_workers, ["worker", "all workers"]),
            ("fill {}", hardships.fill_controls, ["leader", "followers", "majority", "all control nodes"]),
            ("fill and restart {}", partial(hardships.fill_controls, restart=True), ["leader", "all control nodes"]),
            ("fill {}", hardships.fill_workers, ["worker", "all workers"]),
            ("pause {} for minutes", hardships.pause_for_minutes, ["minority with leader", "worker", "all nodes"]),
            ("hang disk of {} for minutes", hardships.hang_disks, ["minority with leader", "followers"]),
            ("slow disk of {}", self._slow_down, ["leader", "followers", "majority", "all control nodes"]),
            ("jump clock of {}", hardships.jump_clock, ["leader", "followers", "worker"]),
        ]
        lasting = {verb: harms[verb][0] for verb in ("kill", "pause", "cut off", "mute", "deafen")}
        lasting["hang disk of"] = lambda node: node.delay_writes(HUNG_S)
        for verb, harm in lasting.items():
            trials.append((verb + " {} for a whole job", partial(hardships.outlast, harm), minorities[1:3]))
        for verb, harm in (("dead", Node.kill), ("paused", Node.pause), ("cut-off", lasting["cut off"])):
            for loss, stop in (("restart", Node.kill), ("roll back", Node.roll_back), ("wipe", Node.wipe)):
                beside = partial(hardships.restart_beside, harm, stop)
                trials.append((f"{loss} one beside {verb} {{}}", beside, minorities[1:3]))
        for verb in ("kill", "pause", "cut off"):
            missing = partial(hardships.miss_snapshots, lasting[verb])
            trials.append((verb + " {} across snapshots", missing, minorities[1:3]))
            interrupted = partial(hardships.interrupt_snapshot, lasting[verb])
            trials.append((verb + " {} amid a snapshot", interrupted, ["followers"]))
        trials.append(("replace {} without restarts", hardships.replace_without_restarts, minorities[1:3]))
        for verb, harm in (("dead", Node.kill), ("paused", Node.pause)):
            unmarked = partial(hardships.fill_work_store_beside, harm)
            trials.append((f"fill work store beside {verb} {{}}", unmarked, ["followers"]))
        for title, hardship, targets in trials:
            faults |= {title.format(group): partial(inflict, hardship, group) for group in targets}
        for verb, targets in (
            ("kill", ["leader", "all nodes"]),
            ("cut off", ["leader", "followers"]),
            ("roll back", ["leader", "followers"]),
            ("wipe", ["followers"]),
        ):
            for group in targets:
                faults[f"change members and {verb} {group}"] = partial(
                    self._exchange, partial(strike, harms[verb][0], group)
                )
        for server in self._servers:
            faults |= {f"kill {server.name}": server.kill, f"pause {server.name}": server.pause}
        return faults | {
            "split with a worker on each side": self._split,
            "cut leader from followers only": lambda: cluster.separate(
                [self._leader], self._followers[: self._minority]
            ),
            "terminate leader": self._terminate_leader,
            "wake deposed leader": self._wake_deposed,
            "kill again while starting": self._kill_twice,
            "wipe majority and recover": lambda: hardships.recover_from_empty(self._followers[: self._minority + 1]),
            "wipe work store": partial(hardships.lose_evidence, partial(wipe, self._work, self._recorder)),
            "damage work store": partial(
                hardships.lose_evidence, partial(damage, cluster.work, self._recorder, self._dice)
            ),
            "fill work store": hardships.fill_work_store,
            "slow disks and outvote": self._outvote_slow_disks,
            "recover on the wrong node": lambda: hardships.recover_on_wrong_node(self._followers[: self._minority + 1]),
            "kill leader amid forget": partial(self._forget, Node.kill),
            "pause leader amid forget": partial(self._forget, Node.pause),
            "bad worker flips single hashes": self._bad_workers.flip_single_hashes,
            "bad worker flips hashes throughout": partial(self._bad_workers.err_throughout, "hashes"),
            "bad worker misreads throughout": partial(self._bad_workers.err_throughout, "reads"),
        }

    def _exchange(self, harm: Callable[[], None]) -> None:
        self._members.exchange(self._dice.choice([self._leader, self._followers[-1]]), harm)

    def _forget(self, harm: Callable[[Node], None]) -> None:
        with self._workload.only_reading():
            self._hardships.forget_jobs(harm)

    def _outvote(self, lose_disk: Callable[[Node], None]) -> None:
        """Leaves a majority made of nodes that missed the latest entries and nodes that have forgotten them."""
        behind, forgetful = self._followers[: self._minority], self._followers[self._minority :]
        for node in forgetful:
            node.copy_disk()
        self._cluster.separate(behind, self._cluster.nodes)
        self._wait(2, 3)
        self._leader.kill()
        for node in forgetful:
            lose_disk(node)
            node.start()
        self._cluster.heal(lose_held_bytes=True)
        self._cluster.await_started(forgetful)
        # Long enough for a majority to open by the marks, which it must not do here.
        self._wait(12, 14)

    def _outvote_slow_disks(self) -> None:
        """Leaves the latest entries only where slow followers said that they had stored them. Broken connections have
        the leader send again what still waits for their disks."""
        behind, slow = self._followers[: self._minority], self._followers[self._minority :]
        self._cluster.separate(behind, self._cluster.nodes)
        self._slow_down(slow)
        for _ in range(self._dice.randint(1, 4)):
            self._cluster.separate(slow, [self._leader])
            self._wait(0.1, 0.3)
            self._cluster.heal(lose_held_bytes=True)
            self._cluster.separate(behind, self._cluster.nodes)
            self._wait(0.3, 1.5)
        for node in slow:
            node.kill()
        self._leader.wipe()

    def _slow_down(self, nodes: list[Node]) -> None:
        for node in nodes:
            node.delay_writes(self._dice.uniform(0.1, 1))
        self._wait(2, 4)

    def _restart_all(self, lose_disk: Callable[[Node], None]) -> None:
        self._cluster.stop()
        for node in self._dice.sample(self._cluster.controls, self._minority):
            lose_disk(node)

    def _split(self) -> None:
        side = [self._leader, *self._followers[: self._minority - 1], self._cluster.workers[0]]
        self._cluster.separate(side, [node for node in self._cluster.nodes if node not in side])

    def _wake_deposed(self) -> None:
        """The old leader wakes alone, to reads that were sent after its successor had moved on."""
        ask = self._workload.prepare_reads(self._cluster.server(self._leader))
        self._leader.pause()
        self._cluster.separate([self._leader], self._cluster.nodes)
        self._wait(3, 4)
        ask()
        time.sleep(0.2)
        self._leader.resume()

    def _terminate_leader(self) -> None:
        self._leader.terminate()

    def _kill_twice(self) -> None:
        self._leader.kill()
        self._leader.start()
        self._wait(1, 4)
        self._leader.kill()

    def _wait(self, least_s: float, most_s: float) -> None:
        time.sleep(self._dice.uniform(least_s, most_s))
