"""Known bugs of saved evidence."""

import os
import shutil

from story import STATE, equal_sides, expect, job, release_and_delete, require, run, verify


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


STORIES = [rollback_with_witness_forgets_release]
