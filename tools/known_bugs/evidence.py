"""Known bugs of saved evidence."""

import os
import shutil
from pathlib import Path

from story import STATE, bundle, equal_sides, expect, job, put, release_and_delete, require, rows, run, verify


def manifests_stay_after_restore(trigger: bool) -> None:
    """`forget` removes a job's manifests, also after another job was restored."""
    equal_sides()
    job()
    expect(0, verify())
    release_and_delete(0)
    expect(0, bundle("job.zip"))
    if trigger:
        shutil.rmtree("state")
        expect(0, run("restore", "--bundle", "job.zip", *STATE))
    expect(0, verify())
    before = _nodes()
    put("src2/shard=0/part.parquet", rows(0, range(50, 53)))
    put("arc2/ws=0/part.parquet", rows(0, range(50, 53)))
    job("trial", "src2/shard={shard}/", "arc2/ws={ws}/", shards=1)
    expect(0, verify("trial.yaml"))
    expect(0, run("forget", "trial.yaml", *STATE))
    expect(0, verify())
    require(_nodes() <= before, f"{len(_nodes() - before)} manifest nodes of the forgotten job stay")


def rollback_with_witness_forgets_release(trigger: bool) -> None:
    """After a rollback of the state, `audit` does not pass while a forgotten release's rows are lost."""
    equal_sides()
    job()
    os.rename("src/shard=1", "later")
    expect(0, run("verify", "job.yaml", "--shard", 0, *STATE))
    release_and_delete(0)
    folders = ["state", "state-home"] if trigger else ["state"]
    for folder in folders:
        shutil.copytree(folder, f"snapshot/{folder}")
    # A file system's snapshot keeps each file's identity, by which the mark is told from a copy.
    os.remove("snapshot/state/ledger/mark")
    os.link("state/ledger/mark", "snapshot/state/ledger/mark")
    os.rename("later", "src/shard=1")
    expect(0, verify())
    release_and_delete(1)
    for folder in folders:
        shutil.rmtree(folder)
        os.rename(f"snapshot/{folder}", folder)
    shutil.rmtree("arc/ws=1")
    reply = run("audit", "job.yaml", *STATE)
    require(reply.returncode != 0, "the released rows of shard 1 are gone, and audit exits with 0")
    assert reply.returncode in (1, 3), reply


def _nodes() -> set[str]:
    return {file.name for file in Path("state/work/evidence").rglob("*") if file.is_file()}


STORIES = [
    manifests_stay_after_restore,
    rollback_with_witness_forgets_release,
]
