"""Measures what each fault costs a cluster whose workers are all busy with a job."""

import itertools
import math
import os
import statistics
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from pathlib import Path

from api import Api, NoAnswer
from bucket import Bucket
from dataset import SHARDS, Table
from nodes import Cluster, Node, Stuck, new_host, wait_for
from record import Json, Recorder

WORKERS = 6
# Each shard's source is scanned by a task of its own.
LARGE_SHARDS = 128
PATIENCE_S = 120


def measure(kind: str, launcher: Path, folder: Path, recorder: Recorder, repeats: int) -> None:
    bucket = Bucket(new_host())
    os.environ.update(bucket.environment)
    cluster = Cluster(launcher, folder, 3, recorder, WORKERS, bucket.url + "work/" if kind == "hung-store" else None)
    try:
        bench = Bench(cluster, bucket)
        for _ in range(repeats):
            print(f"{kind}: {KINDS[kind](bench)}; load {os.getloadavg()[0]:.0f}", flush=True)
    finally:
        cluster.stop()


class Bench:
    def __init__(self, cluster: Cluster, bucket: Bucket) -> None:
        self._cluster = cluster
        self._bucket = bucket
        self._api = Api(cluster.access)
        self._names = (f"large-{number}" for number in itertools.count())
        cluster.end_faults()
        self._small = self._write("small", SHARDS, 2)
        self._large = self._write("large", LARGE_SHARDS, 24)
        cluster.recover()
        self._await_workers(WORKERS)
        self._finish(self._start(self._small))
        self._finish(self._start())
        self._check()

    def restart(self, crowd: Callable[[], AbstractContextManager[None]] = nullcontext) -> str:
        with self._busy(), crowd():
            began = time.monotonic()
            for node in self._cluster.controls:
                node.kill()
            self._cluster.end_faults()
            self._call("status", {"name": "small"})
            return f"a status after {time.monotonic() - began:.1f} s"

    def lose_leader(self) -> str:
        bucket, leader = self._bucket, self._cluster.recover()
        # As in a large job, most scans are left when the listing ends. They are short, so workers soon run out of them.
        bucket.delay_s_per_read, bucket.delay_s_per_listed_key = 4, 0.001
        bucket.requests.clear()
        bucket.read_at.clear()
        name = self._start()
        wait_for("the listing", lambda: self._status(name).get("progress", {}).get("phase") == "scanning", 0.02)
        bucket.delay_s_per_read, reads = 0.5, len(bucket.read_at)
        wait_for("the scans", lambda: len(bucket.read_at) > reads + 100, 0.02)
        listed, began = bucket.requests["listed keys"], time.monotonic()
        leader.kill()
        self._finish(name)
        idle_s = max(b - a for a, b in itertools.pairwise([began, *(at for at in bucket.read_at if at > began)]))
        return (
            f"no read for {idle_s:.1f} s; {bucket.requests['listed keys'] - listed} keys listed after it, {listed} before;"
            f" verdicts after {time.monotonic() - began:.1f} s"
        )

    def slow_worker(self) -> str:
        worker = self._cluster.workers[0]
        self._bucket.delay_s, self._bucket.delay_s_per_read = 0.01, 0.5

        def times() -> str:
            began = time.monotonic()
            self._finish(self._start())
            return f"job {time.monotonic() - began:.1f} s, check {_spread([self._check() for _ in range(4)])}"

        self._cluster.recover()
        self._await_workers(WORKERS)
        self._finish(self._start())
        sound = times()
        with _crawling(worker):
            slow = times()
        worker.kill()
        self._await_workers(WORKERS - 1)
        return f"sound: {sound}; slow: {slow}; dead: {times()}"

    def many_jobs(self) -> str:
        self._bucket.delay_s, self._bucket.delay_s_per_read = 0.01, 2
        idle = [self._check() for _ in range(10)]
        names = [self._start() for _ in range(20)]
        until = time.monotonic() + 40
        busy = []
        while time.monotonic() < until and not self._status(names[-1])["finishedRun"]:
            busy.append(self._check())
        for name in names:
            self._call("cancel", {"name": name})
        return f"check when idle {_spread(idle)}; beside 20 jobs {_spread(busy)}"

    def throttled_store(self) -> str:
        self._bucket.requests_a_second = 300
        self._bucket.requests.clear()
        began = time.monotonic()
        self._finish(self._start())
        granted, refused = self._bucket.requests["granted"], self._bucket.requests["turned away"]
        used = granted / (time.monotonic() - began) / self._bucket.requests_a_second
        return f"{100 * refused / granted:.0f} turned away for 100 of {granted} granted, {used:.0%} of the rate used"

    def hung_store(self) -> str:
        with self._busy() as name:
            self._bucket.hangs, began = True, time.monotonic()

            def names_a_cause() -> bool:
                status = self._status(name)
                return bool(status.get("progress", {}).get("stalled") or status.get("warnings"))

            wait_for("a cause", names_a_cause)
            self._bucket.hangs = False
            return f"status names a cause after {time.monotonic() - began:.1f} s"

    def forget_connections(self) -> str:
        cluster, outages = self._cluster, []
        follower = self._follower()
        for _ in range(4):
            with self._busy():
                began = time.monotonic()
                cluster.network.forgotten[follower.name] += 1
                wait_for("the follower to drop out", lambda: not cluster.serves(follower))
                wait_for("the follower to come back", lambda: cluster.serves(follower))
                outages.append(f"{time.monotonic() - began:.0f}")
        return f"out for {', '.join(outages)} s"

    def slow_link(self) -> str:
        cluster = self._cluster
        for name in itertools.islice(self._names, 20):
            sources = [self._small["sources"][0] | {"snapshot": os.urandom(125).hex()} for _ in range(3200)]
            self._call("verify", {"job": self._small | {"name": name, "sources": sources}, "shards": []})
            self._call("cancel", {"name": name})
        follower, before = self._follower(), cluster.network.slowed_bytes
        follower.wipe()
        cluster.network.bytes_a_second[follower.name] = 11_000_000 // 8
        with self._busy():
            began = time.monotonic()
            cluster.recover()
            held = sum(file.stat().st_size for file in follower.disk.rglob("*") if file.is_file())
            sent = cluster.network.slowed_bytes - before
            return f"{sent >> 20} MiB sent for {held >> 20} on its disk, in {time.monotonic() - began:.0f} s"

    def _follower(self) -> Node:
        leader = self._cluster.recover()
        return next(node for node in self._cluster.controls if node is not leader)

    @contextmanager
    def _busy(self) -> Iterator[str]:
        reads, name = len(self._bucket.read_at), self._start()
        wait_for("the scans", lambda: len(self._bucket.read_at) > reads + 500)
        yield name
        self._finish(name)

    def _await_workers(self, count: int) -> None:
        wait_for("the workers", lambda: len(self._call("overview", {})["workers"]) == count)

    def _write(self, name: str, shards: int, files_each: int) -> Json:
        table = Table(name, self._bucket)
        for shard, number in itertools.product(range(shards), range(files_each)):
            rows = [(shard, 2 * number + offset, "text", 0) for offset in (0, 1)]
            table.put(f"source/shard={shard}/{number}.parquet", rows)
            table.put(f"archive/workspace={shard}/{number}.parquet", rows[::-1])
        job = table.job(live=False)
        return job | {"sources": job["sources"][:1] * shards}

    def _start(self, job: Json | None = None) -> str:
        job = job or self._large | {"name": next(self._names)}
        self._call("verify", {"job": job, "shards": list(range(len(job["sources"])))})
        return str(job["name"])

    def _finish(self, name: str) -> None:
        wait_for(name, lambda: bool(self._status(name)["finishedRun"]))
        if others := [shown for shown in self._status(name)["shards"] if shown["verdict"] != "VERIFIED"]:
            raise Stuck(f"{name}: {others[0]}")

    def _check(self) -> float:
        began = time.monotonic()
        outcome = self._call("check", {"job": self._small, "claims": [{"shard": 0}]})["outcomes"][0]
        if "refusal" in outcome:
            raise Stuck(outcome["refusal"])
        return time.monotonic() - began

    def _status(self, name: str) -> Json:
        return self._call("status", {"name": name})

    def _call(self, path: str, body: Json) -> Json:
        replies: list[Json] = []

        def answered() -> bool:
            try:
                replies.append(self._api.call(path, body, PATIENCE_S))
            except NoAnswer as failure:
                if failure.status not in (0, 421, 503):
                    raise
            return bool(replies)

        wait_for(f"an answer to {path}", answered, 0)
        return replies[0]


@contextmanager
def _busy_threads(own_sessions: bool) -> Iterator[None]:
    """Three for each core. The kernel divides the cores among sessions first, and all the nodes are only one."""
    loops = [
        subprocess.Popen(["sh", "-c", "while kill -0 $PPID; do :; done"], start_new_session=own_sessions)
        for _ in range(3 * len(os.sched_getaffinity(0)))
    ]
    try:
        yield
    finally:
        for loop in loops:
            loop.kill()
            loop.wait()


KINDS: dict[str, Callable[[Bench], str]] = {
    "restart": Bench.restart,
    "busy-restart": lambda bench: bench.restart(lambda: _busy_threads(own_sessions=True)),
    "busy-session-restart": lambda bench: bench.restart(lambda: _busy_threads(own_sessions=False)),
    "lost-leader": Bench.lose_leader,
    "slow-worker": Bench.slow_worker,
    "many-jobs": Bench.many_jobs,
    "throttled-store": Bench.throttled_store,
    "slow-link": Bench.slow_link,
    "forgotten-connections": Bench.forget_connections,
    "hung-store": Bench.hung_store,
}


@contextmanager
def _crawling(worker: Node) -> Iterator[None]:
    """Lets it run for a thirtieth of the time, and often enough to keep its leases."""
    ended = threading.Event()

    def crawl() -> None:
        while not ended.wait(0.1):
            worker.pause()
            ended.wait(2.9)
            worker.resume()

    thread = threading.Thread(target=crawl, daemon=True)
    thread.start()
    try:
        yield
    finally:
        ended.set()
        thread.join()


def _spread(seconds: list[float]) -> str:
    worst = sorted(seconds)[math.ceil(0.99 * len(seconds)) - 1]
    return f"{statistics.median(seconds):.2f} s (99th percentile {worst:.2f}, of {len(seconds)})"
