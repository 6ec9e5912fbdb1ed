"""Runs a whole process and says what it cost."""

from __future__ import annotations

import os
import subprocess
import tempfile
import time
from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

CORES = len(os.sched_getaffinity(0))


@dataclass(frozen=True)
class Cost:
    wall_s: float
    cpu_s: float
    peak_bytes: int
    output: str


class Failed(Exception):
    pass


def run(command: Sequence[object], environment: Mapping[str, str] = {}, exits: Sequence[int] = (0,)) -> Cost:
    words = [str(word) for word in command]
    with tempfile.TemporaryFile("w+") as out, tempfile.TemporaryFile("w+") as err:
        began = time.monotonic()
        child = subprocess.Popen(words, stdout=out, stderr=err, env={**os.environ, **environment})
        # The kernel keeps the peak of one process only, so the sum over a program's children is sampled.
        peak_bytes = 0
        while not os.waitid(os.P_PID, child.pid, os.WEXITED | os.WNOWAIT | os.WNOHANG):
            peak_bytes = max(peak_bytes, _children_resident_bytes(child.pid))
            time.sleep(0.02)
        _, status, usage = os.wait4(child.pid, 0)
        wall_s = time.monotonic() - began
        child.returncode = os.waitstatus_to_exitcode(status)
        out.seek(0)
        err.seek(0)
        if child.returncode not in exits:
            raise Failed(f"{' '.join(words)[:300]} exited with {child.returncode}:\n{err.read()[-2000:]}")
        return Cost(wall_s, usage.ru_utime + usage.ru_stime, max(peak_bytes, usage.ru_maxrss * 1024), out.read())


def _children_resident_bytes(pid: int) -> int:
    pages = 0
    with suppress(OSError):
        for child in Path(f"/proc/{pid}/task/{pid}/children").read_text().split():
            _, resident, shared, *_ = Path(f"/proc/{child}/statm").read_text().split()
            pages += int(resident) - int(shared)
    return pages * os.sysconf("SC_PAGE_SIZE")


def cpu_s(pid: int, ended_children: bool = False) -> float:
    """The CPU time that a running process has used so far."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return sum(map(int, fields[11 : 15 if ended_children else 13])) / os.sysconf("SC_CLK_TCK")
