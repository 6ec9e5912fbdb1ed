"""Puts every disk and the work store back to before a release. That loses the release, so it can only end a run.
No node can notice it, but the account that made the release has its checkpoints."""

import os
import shutil
from pathlib import Path
from unittest.mock import patch

from clients import CommandClient
from dataset import Dataset
from nodes import Cluster, Stuck
from record import Json, Recorder
from stores import FolderStore


def play(cluster: Cluster, recorder: Recorder, folder: Path) -> None:
    # The run's other rules do not hold beyond a minority of old disks.
    aside = Recorder(folder / "rollback.jsonl")
    data = Dataset("rolled-back", FolderStore(folder / "inputs"), aside, folder)
    client = CommandClient("rollback", cluster.access, aside)

    def release(shard: int) -> str:
        certificate = client.gate("certificate", data, shard, None).get("reply", {}).get("certificate")
        if not certificate or client.gate("release", data, shard, certificate)["exit"]:
            raise Stuck(f"shard {shard} is not released before the rollback")
        return str(certificate)

    def audit() -> Json:
        """Without `--shards`, a restored ledger would fail it for another reason."""
        with client.operation("audit") as entry:
            client.run(entry, "audit", data.job_file, "--shards=0")
        return entry

    client.report("verify", data)
    certificate = release(0)
    cluster.stop()
    shutil.copytree(cluster.work, folder / "work.copy")
    for node in cluster.controls:
        node.copy_disk()
    cluster.recover()
    release(1)
    cluster.stop()
    shutil.rmtree(cluster.work)
    (folder / "work.copy").rename(cluster.work)
    for node in cluster.controls:
        node.roll_back()
    cluster.recover()

    with patch.dict(os.environ, XDG_STATE_HOME=str(folder / "strangers-state")):
        if audit()["exit"]:
            raise Stuck("an account without checkpoints fails its audit too, so the rollback shows nothing of them")
    for _ in range(2):
        asked = [audit(), client.gate("check", data, 0, certificate), client.gate("certificate", data, 2, None)]
        recorder.note("old ledger", exits={entry["op"]: entry.get("exit") for entry in asked})
        client.report("verify", data)
