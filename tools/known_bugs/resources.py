"""Known bugs of memory and of repeated work."""

from story import STATE, expect, files_read, job, put, require, rows, run, verify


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


STORIES = [many_shards_exhaust_heap, repair_rescans_unchanged_files]
