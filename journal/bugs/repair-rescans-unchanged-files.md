# A repair of one file scans its whole chunk again

**Found by** the tester of the comparison (a model).

**How it showed.** One of 500 archive files, each with eight workspaces, was replaced. The next `verify` read all 500. The verdict was right.

**Cause.** The old file is gone, so a scan can subtract it from its chunk only by digests that were kept for that file. `Summary` kept them for 64 buckets, or one for each 20 KB of the file.

**Fixed in part.** A file with up to 1,024 buckets, which are 64 workspaces, now keeps its digests until its chunk has 4 MB of them. That covers the case found.

**Open.** Past either bound the chunk is still read again. Keeping every file's digests takes 19 bytes for each bucket that it touches: 78 KB for a source file of 3 MB in random order, and
156 MB for a chunk of 2,000 such files, in memory and in scratch. That was reckoned, and not built.

**Cost.** Up to 4 MB more scratch for each chunk, which a second read also fetches.

**Tests.** `MixedFileRepairTest`. The story `repair_rescans_unchanged_files` in `tools/known_bugs`, now with 100 workspaces a file, is expected to fail.
