"""Known bugs of memory and of repeated work."""

import os
import re

from story import STATE, equal_sides, expect, files_read, job, put, require, rows, run, verify

GIGABYTE = 1 << 30


def many_shards_exhaust_heap(trigger: bool) -> None:
    """An archive file whose rows span many shards gets a verdict. Shards and heap are a fraction of the real case's."""
    shards = 2000 if trigger else 50
    content = [(workspace, 0, "text") for workspace in range(1_000_000)]
    put("arc/part.parquet", content)
    put("src/shard=0/part.parquet", content[::shards])
    job(archive="arc/", shards=shards)
    reply = run("verify", "job.yaml", "--shard", 0, "--json", *STATE, flags="-Xmx256m -XX:ActiveProcessorCount=2")
    require("OutOfMemoryError" not in reply.stdout + reply.stderr, "equal sides end in an OutOfMemoryError")
    expect(0, reply)


def one_core_exceeds_a_gigabyte(trigger: bool) -> None:
    """A process on one core stays within 1 GB, so the launcher's heap must leave room for buffers and the JVM."""
    equal_sides()
    job()
    os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
    limit = "" if trigger else f"-XX:ErgoHeapSizeLimit={GIGABYTE // 2}"
    reply = expect(0, run("verify", "job.yaml", *STATE, flags=f"-XX:+PrintFlagsFinal {limit}"))
    (heap,) = map(int, re.findall(r"ErgoHeapSizeLimit += (\d+)", reply.stdout + reply.stderr))
    assert heap > 0, "the launcher limits the heap in another way"
    require(heap < GIGABYTE, f"the heap alone may take {heap >> 20} MB")


def repair_rescans_unchanged_files(trigger: bool) -> None:
    """A repair costs a scan of only the changed files, also if a file holds more than four workspaces."""
    job(archive="arc/", shards=1)
    workspaces = range(8 if trigger else 2)
    parts = [[row for ws in workspaces for row in rows(ws, range(100 * n, 100 * n + 100))] for n in range(500)]
    put("src/shard=0/all.parquet", [row for part in parts for row in part])
    for number, part in enumerate(parts):
        put(f"arc/part-{number:03}.parquet", part[1:] if number == 250 else part)
    before = files_read(expect(1, verify()))
    put("arc/part-250.parquet", parts[250])
    read = files_read(expect(0, verify())) - before
    require(read <= 5, f"the repair of 1 of 500 archive files had {read} files read")


STORIES = [many_shards_exhaust_heap, one_core_exceeds_a_gigabyte, repair_rescans_unchanged_files]
