"""The run's bucket, through curl, and the meetings that the machines hold in it."""

import json
import re
import subprocess
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import TypeVar
from urllib.parse import quote

from machine import Machine, RunError

NAME = "scale"
WORK = "scale-work"
PATIENCE_SECONDS = 3600
Figures = dict[str, float]
T = TypeVar("T")


def until(what: str, attempt: Callable[[], T | None], seconds: float = PATIENCE_SECONDS) -> T:
    """Asks less often as the wait grows, so that waiting machines take little from the run."""
    started = time.monotonic()
    while (result := attempt()) is None:
        waited = time.monotonic() - started
        if waited > seconds:
            raise RunError(f"gave up after {seconds:.0f} s of waiting for {what}")
        time.sleep(min(4, 0.5 + waited / 10))
    return result


@dataclass(frozen=True)
class Bucket:
    endpoint: str
    secret: str
    name: str = NAME

    def curl(self, options: list[str], config: str = "", seconds: float = 30) -> subprocess.CompletedProcess[str]:
        """The secret goes through standard input, where other users cannot see it."""
        signing = ["--aws-sigv4", "aws:amz:us-east-1:s3", "--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
        return subprocess.run(
            [
                "timeout",
                str(seconds),
                "curl",
                "--silent",
                "--fail",
                "--noproxy",
                "*",
                *signing,
                *options,
                "--config",
                "-",
            ],
            input=f"user = shardproof:{self.secret}\n{config}",
            capture_output=True,
            text=True,
            check=False,
        )

    def url(self, key: str) -> str:
        return f"{self.endpoint}/{self.name}/{quote(key)}".removesuffix("/")

    def get(self, key: str) -> str | None:
        return self._ask([self.url(key)])

    def put(self, key: str, text: str) -> str | None:
        return self._ask(
            ["--request", "PUT", "--header", "Content-Type: text/plain", "--data-raw", text, self.url(key)]
        )

    def empty(self) -> str | None:
        """SeaweedFS deletes a bucket with all that it holds, and only then frees its disk at once."""
        self._ask(["--request", "DELETE", self.url("")])
        self.put("", "")
        return self.put("ready", "ready")

    def keys(self, prefix: str) -> list[str] | None:
        found: list[str] = []
        while True:
            after = f"&start-after={quote(found[-1], safe='')}" if found else ""
            page = self._ask([f"{self.url('')}?list-type=2&prefix={quote(prefix, safe='')}{after}"])
            if page is None:
                return None
            found += re.findall("<Key>(.*?)</Key>", page)
            if "<IsTruncated>false" in page:
                return found

    def _ask(self, options: list[str]) -> str | None:
        result = self.curl(options)
        return result.stdout if result.returncode == 0 else None


@dataclass(frozen=True)
class Meetings:
    """Keeps the machines in step. Each leaves its figures; the first control node gathers them and lets all go on."""

    machine: Machine
    bucket: Bucket
    run: str

    def meet(self, step: str, figures: Figures | None = None) -> dict[str, Figures]:
        folder = f"runs/{self.run}/{step}"
        self._put(f"{folder}/{self.machine.me}", json.dumps(figures or {}))
        if self.machine.conducts:
            gathered = {host: json.loads(self._wait(f"{folder}/{host}")) for host in self.machine.everyone}
            self._put(f"{folder}.json", json.dumps(gathered))
        result: dict[str, Figures] = json.loads(self._wait(f"{folder}.json"))
        return result

    def fail(self, cause: str) -> None:
        self.bucket.put(f"runs/{self.run}/failed", cause)

    def _put(self, key: str, text: str) -> None:
        until(f"the store to take {key}", lambda: self.bucket.put(key, text), 300)

    def _wait(self, key: str) -> str:
        def attempt() -> str | None:
            text = self.bucket.get(key)
            if text is None and (cause := self.bucket.get(f"runs/{self.run}/failed")):
                raise RunError(cause)
            return text

        return until(key, attempt)
