"""The faults that a scale run can suffer halfway through its scan."""

import signal
import threading
import time
from typing import Any

from bucket import Figures, Meetings
from machine import Machine, busy_share, core_ticks
from observer import Observer

THROTTLE_SECONDS = 120


class HalfwayFaults:
    """Kills the leader and every tenth worker for good, and may have the estate's stores throttle for two minutes."""

    def __init__(self, machine: Machine, meetings: Meetings, active: list[str], reads_per_second: float | None) -> None:
        self._machine = machine
        self._meetings = meetings
        self._victims = active[9::10]
        self._reads_per_second = reads_per_second
        self._readings = [core_ticks()]
        self.last_usage: dict[str, tuple[float, int]] = {}
        self._thread = threading.Thread(target=self._inject, daemon=True)

    def watch(self, progress: Any, stored_bytes: int) -> None:
        if 2 * progress["bytes"] >= stored_bytes:
            self.begin()

    def begin(self) -> None:
        """Nothing happens until every machine has called this, and the first control node does so halfway."""
        if self._thread.ident is None:
            self._thread.start()

    def join(self) -> None:
        self.begin()
        self._thread.join()

    def figures(self) -> Figures:
        started, halfway, eased = self._readings
        after = {} if self._machine.me in self._victims else {"busy after the faults": busy_share(eased, core_ticks())}
        return {"busy before the faults": busy_share(started, halfway)} | after

    def _inject(self) -> None:
        machine = self._machine
        self._meetings.meet("halfway")
        self._readings.append(core_ticks())
        if machine.me in machine.controls:
            own = machine.servers[machine.controls.index(machine.me)]
            leads = bool(Observer(machine).metrics_if_leading(own))
        else:
            leads = False
        # Each control node answers before any dies, or the next leader could be killed too.
        self._meetings.meet("chosen")
        if leads:
            self._kill("control")
        if machine.me in self._victims:
            self._kill("worker")
        if self._reads_per_second:
            throttle = machine.folder / "throttle"
            throttle.write_text(str(self._reads_per_second))
            time.sleep(THROTTLE_SECONDS)
            throttle.unlink()
        self._readings.append(core_ticks())

    def _kill(self, program: str) -> None:
        self.last_usage[program] = self._machine.usage(program)
        self._machine.stop(program, signal.SIGKILL)
