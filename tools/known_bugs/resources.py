"""Known bugs of repeated work."""

from story import expect, files_read, job, put, require, rows, verify


def repair_rescans_unchanged_files(trigger: bool) -> None:
    """A repair costs a scan of only the changed files, also if a file holds more than 64 workspaces."""
    job(archive="arc/", shards=1)
    workspaces = range(100 if trigger else 8)
    count = 50 if trigger else 500
    parts = [[row for ws in workspaces for row in rows(ws, range(100 * n, 100 * n + 100))] for n in range(count)]
    put("src/shard=0/all.parquet", [row for part in parts for row in part])
    for number, part in enumerate(parts):
        put(f"arc/part-{number:03}.parquet", part[1:] if number == count // 2 else part)
    before = files_read(expect(1, verify()))
    put(f"arc/part-{count // 2:03}.parquet", parts[count // 2])
    read = files_read(expect(0, verify())) - before
    require(read <= 5, f"the repair of 1 of {count} archive files had {read} files read")


STORIES = [repair_rescans_unchanged_files]
