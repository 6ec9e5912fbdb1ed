"""Known bugs of saved evidence."""

import os
import resource
import shutil
from pathlib import Path

from story import STATE, bundle, equal_sides, expect, job, put, release, release_and_delete, require, rows, run, verify


def wipe_mid_deletion(trigger: bool) -> None:
    """After a wipe of the work store and a `verify`, a half-done deletion can be finished."""
    equal_sides()
    job()
    expect(0, verify())
    first, second = expect(0, release(0)).stdout.splitlines()
    os.remove(first)
    if trigger:
        shutil.rmtree("state/work")
    expect(0, verify())
    reply = release(0)
    require(reply.returncode != 1, f"the rest is not printed: {reply.stderr}")
    assert expect(0, reply).stdout.splitlines() == [second], reply


def wiped_map_blocks_bundle(trigger: bool) -> None:
    """A job with a map gets its bundle after a wipe of the work store."""
    equal_sides()
    Path("map.csv").write_text("value,shard\n0,0\n1,1\n")
    job(rule="rule: map, map: map.csv" if trigger else "rule: modulo")
    expect(0, verify())
    release_and_delete(0)
    shutil.rmtree("state/work")
    reply = bundle("job.zip")
    require(Path("job.zip").exists(), f"no bundle is written: {reply.stderr}")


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


def full_output_disk_exits_3(trigger: bool) -> None:
    """Output that cannot be written exits above 3. A limit on the size of files stands for a full disk."""
    equal_sides()
    job()
    expect(0, verify())
    if trigger:
        resource.setrlimit(resource.RLIMIT_FSIZE, (100, 100))
    manifest = ("manifest", "job.yaml", "--shard", 0, *STATE)
    expect(0, run(*manifest))
    reply = run(*manifest, "--out", "saved")
    require(reply.returncode != 3, f"the exit status is 3, which means no answer yet: {reply.stderr}")
    assert reply.returncode > 3 if trigger else reply.returncode == 0, reply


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
    wipe_mid_deletion,
    wiped_map_blocks_bundle,
    manifests_stay_after_restore,
    full_output_disk_exits_3,
    rollback_with_witness_forgets_release,
]
