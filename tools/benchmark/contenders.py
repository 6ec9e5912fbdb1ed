"""The programs that are timed on a workload. Each one's answer is checked against the known one."""

from __future__ import annotations

import json
import shutil
import sys
import tempfile
from collections import defaultdict
from collections.abc import Mapping
from dataclasses import dataclass, replace
from datetime import UTC, datetime, timedelta
from functools import cached_property
from pathlib import Path
from typing import Any

from jvm import java_command
from process import Cost, Failed, run
from tables import Table

OFFENDER_CAP = 1000


@dataclass(frozen=True)
class Data:
    table: Table
    folder: Path

    @cached_property
    def expected(self) -> dict[str, Any]:
        return dict(json.loads((self.folder / "expected.json").read_text()))

    @property
    def rows(self) -> int:
        return sum(self.expected["sourceRows"])

    def check(self, answer: Mapping[str, Any]) -> None:
        """Takes what `verify --json` printed."""
        due = defaultdict(set)
        for shard, *offender in self.expected["offenders"]:
            due[shard].add(tuple(offender))
        if [shard["shard"] for shard in answer["shards"]] != list(range(self.table.shards)):
            raise Failed(f"the answer on {self.folder} does not list every shard")
        for number, shard in enumerate(answer["shards"]):
            listed = {(each["kind"], *self._key(each["key"])) for each in shard.get("offenders", [])}
            if (
                shard["verdict"] != ("MISMATCH" if due[number] else "VERIFIED")
                or any(shard[count] != self.expected[count][number] for count in ("sourceRows", "archiveRows"))
                or not listed <= due[number]
                or len(listed) != min(OFFENDER_CAP, len(due[number]))
            ):
                raise Failed(f"the answer on {self.folder} is wrong: {json.dumps(shard)[:600]}")

    def _key(self, key: Mapping[str, str]) -> list[str]:
        def micros(text: str) -> str:
            since = datetime.fromisoformat(text).replace(tzinfo=UTC) - datetime.fromtimestamp(0, UTC)
            return str(since // timedelta(microseconds=1))

        return [micros(key[each.name]) if each.type == "timestamp" else key[each.name] for each in self.table.key]


def shardproof(launcher: Path, data: Data) -> Cost:
    """One cold process with no flags, on a new state."""
    state = tempfile.mkdtemp(prefix="state-", dir=data.folder.parent)
    try:
        cost = run([launcher, "verify", data.folder / "job.yaml", "--state", state, "--json"], exits=(0, 1, 3))
    finally:
        shutil.rmtree(state)
    data.check(json.loads(cost.output))
    return cost


def repair_cycle(launcher: Path, data: Data) -> Cost:
    """Verifies, writes 1% of the archive's files anew, verifies again, and certifies. A peer needs two runs for this."""
    with tempfile.TemporaryDirectory(prefix="state-", dir=data.folder.parent) as folder:
        job = [data.folder / "job.yaml", "--state", Path(folder, "state")]
        costs = [run([launcher, "verify", *job, "--json"], exits=(0, 1))]
        for file in sorted((data.folder / "archive").rglob("part-*"))[::100]:
            Path(shutil.copy(file, folder)).replace(file)
        costs.append(run([launcher, "verify", *job, "--json"], exits=(0, 1)))
        for cost in costs:
            data.check(answer := json.loads(cost.output))
        if sound := ",".join(str(each["shard"]) for each in answer["shards"] if each["verdict"] == "VERIFIED"):
            costs.append(run([launcher, "certificate", *job, "--shards", sound, "--out", Path(folder, "out")]))
    return replace(costs[0], cpu_s=sum(each.cpu_s for each in costs), wall_s=sum(each.wall_s for each in costs))


def peer(engine: str, shared_threads: bool, data: Data) -> Cost:
    form = ["shared"] if shared_threads else []
    cost = run([sys.executable, Path(__file__).with_name("peers.py"), engine, data.folder, *form])
    found = {tuple(line.split("\t")) for line in cost.output.splitlines()}
    due = {tuple(offender) for _, *offender in data.expected["offenders"]}
    if found != due:
        raise Failed(
            f"{engine}'s answer on {data.folder} is wrong: {len(found)} keys, of which {len(found & due)} of {len(due)} due"
        )
    return replace(cost, output="")


def floor(data: Data) -> Cost:
    """The CPU time of reading, checksumming and decompressing alone, as the program itself measures it."""
    cost = run([*java_command("Floor"), data.folder])
    return replace(cost, cpu_s=sum(json.loads(cost.output).values()))
