"""Records what one machine does during a run, for scripts/scale-report."""

import gzip
import json
import math
import os
import re
import threading
import time
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

from machine import PROGRAMS, Machine

SAMPLE_SECONDS = 1.0
# Latencies are counted in steps of a tenth.
LATENCY_STEP = 1.1
TICK_NAMES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
TASK = re.compile(r"Task (\w+) (\S{8})\S* began at (\d+), took (\d+) ms and read (\d+) bytes")
REQUEST = re.compile(r"^request (\w+) (\d+) (\d+)$", re.MULTILINE)
SECTOR_BYTES = 512


class Timeline:
    """Every counter of a sample only grows, so the difference of two tells what happened between them."""

    def __init__(self, machine: Machine) -> None:
        self._machine = machine
        self._log_starts = {program: len(self._log(program)) for program in PROGRAMS}
        self._samples = [self._sample()]
        self._ended = threading.Event()
        self._thread = threading.Thread(target=self._watch, daemon=True)
        self._thread.start()

    def save(self, file: Path, observed: Any) -> None:
        self._ended.set()
        self._thread.join()
        machine = self._machine
        tasks = [[kind, name, *map(int, numbers)] for kind, name, *numbers in TASK.findall(self._logged("worker"))]
        record = {
            "host": machine.me,
            "cores": os.cpu_count(),
            "processor": _processor(),
            "works": machine.me in machine.workers,
            "samples": self._samples,
            "tasks": tasks,
            "requests": {"work store": self._requests("router"), "input": self._requests("estate")},
            "observed": observed,
        }
        file.write_bytes(gzip.compress(json.dumps(record).encode()))

    def _watch(self) -> None:
        while not self._ended.wait(SAMPLE_SECONDS):
            self._samples.append(self._sample())

    def _sample(self) -> dict[str, float]:
        ticks = Path("/proc/stat").read_text().split()[1:]
        sample = {name: int(tick) / os.sysconf("SC_CLK_TCK") for name, tick in zip(TICK_NAMES, ticks, strict=False)}
        for program in PROGRAMS:
            sample[program] = self._machine.usage(program)[0]
        disks = [Path(disk, "stat").read_text().split() for disk in Path("/sys/block").glob("[svn]*")]
        sample["disk bytes"] = SECTOR_BYTES * sum(int(disk[2]) + int(disk[6]) for disk in disks)
        return sample | {"at": round(time.time(), 3)}

    def _requests(self, program: str) -> dict[str, Any]:
        """How many requests of each method took how long, and how many were open on average in each second."""
        latencies: dict[str, Counter[int]] = defaultdict(Counter)
        open_seconds: dict[int, float] = defaultdict(float)
        for method, began_millis, micros in REQUEST.findall(self._logged(program)):
            latencies[method][round(math.log(max(1, int(micros)), LATENCY_STEP))] += 1
            began = int(began_millis) / 1e3
            ended = began + int(micros) / 1e6
            for second in range(int(began), int(ended) + 1):
                open_seconds[second] += min(ended, second + 1) - max(began, second)
        return {"latencies": latencies, "open": {second: round(mean, 2) for second, mean in open_seconds.items()}}

    def _logged(self, program: str) -> str:
        return self._log(program)[self._log_starts[program] :]

    def _log(self, program: str) -> str:
        log = self._machine.folder / f"{program}.log"
        return log.read_text(errors="replace") if log.exists() else ""


def _processor() -> str:
    facts = dict(
        re.findall(r"^(cpu family|model name|flags)\s*: (.*)$", Path("/proc/cpuinfo").read_text(), re.MULTILINE)
    )
    vectors = "with" if "avx512f" in facts.get("flags", "") else "without"
    return f"{facts.get('model name')}, family {facts.get('cpu family')}, {vectors} AVX-512"
