"""Times what users wait for when the leader, or the majority, is lost."""

import statistics
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from api import Api, NoAnswer
from clients import CommandClient, HttpClient
from dataset import Dataset
from nodes import Cluster, Node, Stuck
from record import Recorder
from stores import FolderStore

PATIENCE_S = 60


def measure(cluster: Cluster, recorder: Recorder, folder: Path, repeats: int) -> None:
    cluster.recover()
    data = Dataset("job", FolderStore(folder / "inputs"), recorder, folder)
    HttpClient("main", cluster.access, recorder).verify(data, PATIENCE_S)
    command = CommandClient("command", cluster.access, recorder)
    times: dict[str, list[float]] = defaultdict(list)

    def answer(node: Node, path: str) -> int:
        """Has a node pass the request on, which it does with the very client that commands and workers use."""
        body = {
            "status": {"name": data.name, "offenders": False},
            "check": {"claims": [{"shard": 0}], "release": False},
        }[path]
        try:
            Api(cluster.access).ask(cluster.server(node), path, body, PATIENCE_S, pass_on=True)
            return 200
        except NoAnswer as failure:
            return failure.status

    def time_all(title: str, start: float, waits: dict[str, Callable[[], bool]]) -> None:
        with ThreadPoolExecutor() as pool:
            for name, seconds in zip(waits, pool.map(lambda done: _seconds_until(done, start), waits.values())):
                times[f"{title}: {name}"].append(seconds)

    def settle() -> tuple[Node, list[Node]]:
        cluster.recover()
        time.sleep(2)
        leader = cluster.recover()
        for node in cluster.controls:
            answer(node, "check")
        return leader, [node for node in cluster.controls if node is not leader]

    def lose_leader(verb: str, harm: Callable[[Node], None]) -> None:
        leader, (follower, *_) = settle()
        start = time.monotonic()
        harm(leader)
        waits = {"status": lambda: answer(follower, "status") == 200, "check": lambda: answer(follower, "check") == 200}
        time_all(f"leader {verb}", start, waits)

    def cut_leader_off() -> None:
        leader, _ = settle()
        cluster.separate([leader], cluster.controls)
        api = Api(cluster.access)
        waits = {
            "its health says WAITING": lambda: api.health(cluster.server(leader))["state"] == "WAITING",
            "it refuses a read": lambda: (
                HttpClient("reader", cluster.access, recorder).status(data, cluster.server(leader)).get("status")
                in (421, 503)
            ),
        }
        time_all("leader cut off", time.monotonic(), waits)

    def pause_followers() -> None:
        for node in settle()[1]:
            node.pause()
        waits = {"the status command exits 3": lambda: command.report("status", data).get("exit") == 3}
        time_all("all followers paused", time.monotonic(), waits)

    for _ in range(repeats):
        lose_leader("killed", Node.kill)
        lose_leader("paused", Node.pause)
        lose_leader("muted", lambda node: cluster.cut([node], cluster.nodes))
        lose_leader("deafened", lambda node: cluster.cut(cluster.nodes, [node]))
        lose_leader("cut off", lambda node: cluster.separate([node], cluster.nodes))
        cut_leader_off()
        pause_followers()
    for name, seconds in times.items():
        print(f"{name:50} median {statistics.median(seconds):.2f} s, worst {max(seconds):.2f} s, of {len(seconds)}")


def _seconds_until(done: Callable[[], bool], start: float) -> float:
    while not done():
        if time.monotonic() - start > PATIENCE_S:
            raise Stuck(f"no answer in {PATIENCE_S} s")
        time.sleep(0.02)
    return time.monotonic() - start
