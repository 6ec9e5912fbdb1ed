"""Known bugs of manifests and bundles."""

import os
import shutil
from pathlib import Path
from zipfile import ZipFile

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


def inspect_passes_bundle_without_manifests(trigger: bool) -> None:
    """`inspect-evidence` fails a bundle that has lost its manifests."""
    equal_sides()
    job()
    expect(0, verify())
    release_and_delete(0)
    expect(0, bundle("whole.zip"))
    Path("key.pem").write_text(expect(0, run("public-key", *STATE)).stdout)
    with ZipFile("whole.zip") as whole, ZipFile("copy.zip", "w") as copy:
        for name in whole.namelist():
            if not (trigger and name.startswith("manifest")):
                copy.writestr(name, whole.read(name))
    reply = run("inspect-evidence", "copy.zip", "--key", "key.pem")
    require(not trigger or reply.returncode != 0, "inspect-evidence exits with 0")
    expect(1 if trigger else 0, reply)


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


def _nodes() -> set[str]:
    return {file.name for file in Path("state/work/evidence").rglob("*") if file.is_file()}


STORIES = [
    wipe_mid_deletion,
    inspect_passes_bundle_without_manifests,
    manifests_stay_after_restore,
]
