"""Known bugs of verdicts, the gate and audits."""

import os
import shutil

from story import equal_sides, expect, job, release, release_and_delete, require, verify


def wipe_after_move_stops_own_job(trigger: bool) -> None:
    """After a wipe of the work store, a job whose archive was renamed goes on releasing."""
    equal_sides()
    job()
    expect(0, verify())
    release_and_delete(0)
    if trigger:
        os.rename("arc", "history")
        job(archive="history/ws={ws}/")
    expect(0, verify())
    shutil.rmtree("state/work")
    expect(0, verify())
    reply = release(1)
    require(reply.returncode != 1, f"the next shard is refused: {reply.stderr}")
    expect(0, reply)


STORIES = [wipe_after_move_stops_own_job]
