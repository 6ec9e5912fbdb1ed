# A repair of one file scans its whole chunk again

**Found by** the tester of the comparison (a model).

**How it showed.** One of 500 archive files, each with eight workspaces, was replaced. The next `verify` read all 500. The verdict was right.

**Cause.** The old file is gone, so a scan can subtract it from its chunk only by digests that were kept for that file. `Summary` kept them for 64 buckets, or one for each 20 KB of the file.

**Fix.** A file with up to 1,024 buckets keeps its digests in its record, until its chunk has 4 MB of them. Any other file's go to blocks of their own in the scan's summary,
which only a later scan of that chunk reads (`SpareDigests`). Summaries of earlier builds lack those blocks, and stay valid.

**Open.** The chunk is still read again after the repair of a file with more than 131,072 buckets, which are all those of 32 shards, or of one that came after the chunk's first 256 MB of digests.
Subtracting a file takes 19 bytes for each bucket that it touches, and 48 bytes of memory while it is read, so without a bound a scan would pass a worker's memory.

**Cost.** Only files that mix many values of the first key column pay. For 1,200 files of 20,000 narrow rows in random order, on one core of a busy machine, the state grew from 108 MB to 150 MB,
the CPU time from 24 s to 27 s, and resident memory from 220 MB to 418 MB. That was measured once.

**Tests.** `MixedFileRepairTest` and `SpareDigestsTest`, in which the case past the first bound is expected to fail.
