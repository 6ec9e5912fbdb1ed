"""Workers that miscompute or misread, by BadWorker.java."""

import random
import subprocess
import time
from contextlib import chdir
from pathlib import Path

from nodes import Cluster, Node, Stuck
from record import Recorder

AGENT = "bad-worker.jar"
# A worker that has been set aside gets no task, and so cannot err.
CHANCE_S = 6
LASTING_S = 10


def build_agent(launcher: Path, folder: Path) -> None:
    tools = Path(subprocess.check_output([launcher, "--java-home"], text=True).strip(), "bin")
    source = Path(__file__).resolve().with_name("BadWorker.java")
    with chdir(folder):
        Path("manifest").write_text("Premain-Class: BadWorker\n")
        subprocess.run([tools / "javac", "-d", ".", source], check=True)
        subprocess.run([tools / "jar", "cfm", AGENT, "manifest", "BadWorker.class"], check=True)


def infect(worker: Node, agent_folder: Path) -> None:
    worker.java_option += f" -javaagent:{agent_folder / AGENT}={worker.disk}.order"


def order(worker: Node, fault: int | str) -> None:
    draft = worker.disk.with_suffix(".order-draft")
    draft.write_text(str(fault))
    draft.replace(worker.disk.with_suffix(".order"))


def flips(worker: Node) -> int:
    return worker.disk.with_suffix(".log").read_text().count("FLIPPED")


class BadWorkers:
    def __init__(self, cluster: Cluster, recorder: Recorder, dice: random.Random) -> None:
        self._cluster = cluster
        self._recorder = recorder
        self._dice = dice

    def equip(self, folder: Path) -> None:
        """Adds a third worker, since the manual says that redoing a bad one's work can take three."""
        build_agent(self._cluster.launcher, folder)
        self._cluster.add_worker()
        for worker in self._cluster.workers:
            infect(worker, folder)

    def flip_single_hashes(self) -> None:
        for _ in range(4):
            self._strike(self._dice.randint(1, 12), 0)
            time.sleep(2)

    def err_throughout(self, fault: str) -> None:
        self._strike(fault, LASTING_S)

    def _strike(self, fault: int | str, lasting_s: float) -> None:
        for worker in 3 * self._dice.sample(self._cluster.workers, len(self._cluster.workers)):
            before, deadline = flips(worker), time.monotonic() + CHANCE_S
            order(worker, fault)
            while flips(worker) == before and time.monotonic() < deadline:
                time.sleep(0.1)
            time.sleep(lasting_s * (flips(worker) > before))
            order(worker, 0)
            time.sleep(0.2)
            if count := flips(worker) - before:
                self._recorder.note("flips", node=worker.name, count=count)
                return
        raise Stuck(f"no worker erred on the order {fault}")
