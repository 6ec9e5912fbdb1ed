# A repair of one file scans its whole chunk again

**Found by** the tester of the comparison (a model).

**How it shows.** One of 500 archive files, each with eight workspaces, was replaced. The next `verify` read all 500. The verdict was right.

**Cause.** `Summary` keeps a file's own digests only if it touches few buckets, so the scan cannot subtract the old file from its chunk.

**Open.** No fix has been tried.

**Test.** The story `repair_rescans_unchanged_files` in `tools/known_bugs`, which is expected to fail.
