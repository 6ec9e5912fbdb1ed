"""Runs one verification on the cluster, watches it as an operator would, and checks its answer."""

import json
import re
import ssl
import subprocess
import time
import urllib.request
from collections.abc import Callable
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from typing import Any

from machine import Machine, RunError

POLL_SECONDS = 0.25


@dataclass(frozen=True)
class Sample:
    seconds: float
    phase: str
    moved: bool
    verified: int
    leader_heap_bytes: float
    scanned_bytes: int
    answer_seconds: float


@dataclass(frozen=True)
class Observation:
    began_at: float
    seconds: float
    status: Any
    samples: list[Sample]

    def summary(self) -> Any:
        return {
            "began": self.began_at,
            "seconds": self.seconds,
            "rows": sum(shard["sourceRows"] for shard in self.status["shards"]),
            "counters": self.status["counters"],
            "status": [[round(each.seconds, 2), each.phase, round(each.answer_seconds, 4)] for each in self.samples],
        }

    def phases(self) -> list[tuple[str, float, float]]:
        """Each phase in turn, with its length and the longest time for which the progress shown stood still."""
        phases: list[tuple[str, float, float]] = []
        still = 0.0
        for sample, following in zip(self.samples, self.samples[1:], strict=False):
            if not phases or phases[-1][0] != sample.phase:
                phases.append((sample.phase, 0, 0))
            step = following.seconds - sample.seconds
            still = step if sample.moved else still + step
            phases[-1] = (sample.phase, phases[-1][1] + step, max(phases[-1][2], still))
        return phases

    def tenths(self) -> list[float]:
        """The seconds that each tenth of the scan took."""
        total = max((sample.scanned_bytes for sample in self.samples), default=0)
        if not total:
            return []
        ends = [
            next(sample.seconds for sample in self.samples if 10 * sample.scanned_bytes >= tenth * total)
            for tenth in range(1, 11)
        ]
        return [end - start for start, end in pairwise([0, *ends])]


class Observer:
    def __init__(self, machine: Machine) -> None:
        self._machine = machine
        reader = machine.secrets / "reader"
        tls = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=reader / "authority.pem"))
        self._opener = urllib.request.build_opener(tls, urllib.request.ProxyHandler({}))
        self._opener.addheaders = [("Authorization", f"Bearer {(reader / 'token').read_text().strip()}")]

    def leader_metrics(self) -> dict[str, float]:
        """Empty while there is no leader."""
        for server in self._machine.servers:
            if text := self.metrics_if_leading(server):
                return {
                    name: float(value) for name, value in re.findall(r"^shardproof_(.+) (\d+)$", text, re.MULTILINE)
                }
        return {}

    def metrics_if_leading(self, server: str) -> str:
        text = self._ask(server + "/metrics") or ""
        return text if 'state="leader"} 1' in text else ""

    def verify(self, job: Path, name: str, on_progress: Callable[[Any], None]) -> Observation:
        machine = self._machine
        answer = job.with_suffix(".json")
        samples: list[Sample] = []
        shown = None
        timeline = job.with_suffix(".progress.jsonl").open("w", buffering=1)
        began_at, started = time.time(), time.monotonic()
        with answer.open("w") as out, job.with_suffix(".log").open("w") as log:
            command = [machine.launcher, "verify", str(job), "--server", ",".join(machine.servers), "--json"]
            process = subprocess.Popen(command, env=machine.environment(), stdout=out, stderr=log)
        while process.poll() is None:
            asked = time.monotonic()
            replies = (self._ask(each + "/v1/status", {"name": name, "offenders": False}) for each in machine.servers)
            status = json.loads(next(filter(None, replies), "{}"))
            answered = time.monotonic()
            if progress := status.get("progress"):
                on_progress(progress)
                # The rate and the estimate change by themselves.
                now = {key: value for key, value in progress.items() if key not in ("rowsPerSecond", "secondsLeft")}
                verified = sum(shard["verdict"] == "VERIFIED" for shard in status["shards"])
                heap = self.leader_metrics().get("heap_used_bytes", 0)
                samples.append(
                    Sample(
                        answered - started,
                        progress["phase"],
                        now != shown,
                        verified,
                        heap,
                        progress["bytes"],
                        answered - asked,
                    )
                )
                timeline.write(json.dumps({"seconds": round(samples[-1].seconds, 2), "heap": heap, **now}) + "\n")
                shown = now
            time.sleep(POLL_SECONDS)
        seconds = time.monotonic() - started
        timeline.close()
        if process.returncode not in (0, 1):
            raise RunError(f"verify exited with {process.returncode}; see {job.with_suffix('.log')} and {answer}")
        return Observation(began_at, seconds, json.loads(answer.read_text()), samples)

    def _ask(self, url: str, body: Any = None) -> str | None:
        request = urllib.request.Request(url, body and json.dumps(body).encode(), {"Content-Type": "application/json"})
        try:
            with self._opener.open(request, timeout=10) as reply:
                return str(reply.read().decode())
        except OSError:
            return None


def wrong_shards(expected: Any, status: Any) -> list[int]:
    """The shards whose verdict, row counts or offending keys are not the generator's."""

    def answers(report: Any) -> dict[int, Any]:
        return {
            shard["shard"]: (
                [shard.get(field) for field in ("verdict", "sourceRows", "archiveRows")],
                sorted((each["kind"], sorted(each["key"].items())) for each in shard.get("offenders") or []),
            )
            for shard in report["shards"]
        }

    right, given = answers(expected), answers(status)
    return sorted(shard for shard in right.keys() | given.keys() if right.get(shard) != given.get(shard))
