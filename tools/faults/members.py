"""Puts a control node with a new name in the place of another, as docs/operations.md says, and strikes meanwhile."""

import os
import random
import subprocess
import time
from collections.abc import Callable

from nodes import RECOVERY_PATIENCE_S, Cluster, Node, Stuck, wait_for
from record import Recorder

# What the command may say when a fault has come between. It is then repeated, as an operator would.
PASSING = ("undone", "no majority", "no control node of that name answers", "has not been admitted")


class Members:
    def __init__(
        self, cluster: Cluster, recorder: Recorder, dice: random.Random, equip: Callable[[Node], None]
    ) -> None:
        self._cluster = cluster
        self._recorder = recorder
        self._dice = dice
        self._equip = equip

    def exchange(self, leaving: Node, harm: Callable[[], None]) -> None:
        """The harm strikes in the middle of one of the two changes. Then the old node returns, with a disk from before."""
        cluster = self._cluster
        leaving.copy_disk()
        cluster.keep_settings(True)
        newcomer = cluster.add_control()
        self._equip(newcomer)
        newcomer.copy_disk()
        newcomer.start()
        changes = [("add", cluster.listing(newcomer)), ("remove", leaving.name)]
        struck = self._dice.choice(changes)
        for change in changes:
            self._change(change, harm if change == struck else None)
        cluster.drop_control(leaving)
        try:
            self._dice.choice([leaving.roll_back, leaving.wipe, leaving.kill])()
            with self._recorder.operation("removed node", server=cluster.server(leaving)):
                leaving.start()
                wait_for(f"{leaving.name} to know that it was removed", lambda: cluster.knows_its_removal(leaving))
        finally:
            leaving.kill()
        cluster.keep_settings(False)

    def _change(self, words: tuple[str, str], harm: Callable[[], None] | None) -> None:
        deadline = time.monotonic() + 2 * RECOVERY_PATIENCE_S
        while True:
            published = self._rosters()
            with self._recorder.operation("members", words=words) as entry:
                command = self._start(words)
                if harm:
                    self._strike(command, published, harm)
                    harm = None
                complaint = command.communicate()[1]
                entry.update(status=command.returncode, complaint=complaint)
            if command.returncode == 0:
                return
            if time.monotonic() > deadline or not any(cause in complaint for cause in PASSING):
                raise Stuck(f"members {' '.join(words)}: {complaint}")
            time.sleep(1)

    def _strike(self, command: subprocess.Popen[str], published: int, harm: Callable[[], None]) -> None:
        wait_for("the change to begin", lambda: self._rosters() > published or command.poll() is not None, 0.01)
        time.sleep(self._dice.uniform(0, 0.7))
        harm()
        time.sleep(self._dice.uniform(0.2, 3.5))
        self._cluster.end_faults()

    def _rosters(self) -> int:
        return len(list(self._cluster.work.glob("evidence/witness/log-*/*.roster")))

    def _start(self, words: tuple[str, str]) -> subprocess.Popen[str]:
        access = self._cluster.access
        return subprocess.Popen(
            [access.launcher, "members", *words, "--server", ",".join(access.servers)],
            env=os.environ | {"SHARDPROOF_CREDENTIAL": str(access.credential)},
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
            text=True,
        )
