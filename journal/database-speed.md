# Reading a database less

**Problem.** A first `verify` read [a table](database-source.md) three times, and one connection reached 58 to 86% of a bare binary COPY's rate, against a goal of 80%.
All figures here are from PostgreSQL 18 on loopback, with a load of 70 to 300 on 32 cores. Rounds differ by up to a quarter, so only larger differences mean anything.

## Two reads

**This was taken back.** `540f1578` has it. A tester (a model) updated a row after its slice was scanned, and the shard was VERIFIED, since a count shows no UPDATE. The gate still caught it, but sources are scanned
before the archive, so that window can last hours. A changed file would have voided the verdict, and no guarantee is traded for speed. A first `verify` reads the table three times again.
The figures below for a whole `verify` are of two reads.

| Option | Outcome |
|---|---|
| The first survey also stores the scan, and a second survey precedes the verdict. | A scan's id is the hash of a version that only the read gives. The archive's scan would also have to wait for the listing, and so run between the two reads. Not built. |
| One read, and leave the second to the gate. | A VERIFIED would rest on slices from different moments, which need never have been the table's content together. Not built. |
| **The scans are the second read.** | Chosen. They must reproduce the survey's checksums anyway, and they run beside the archive's. |

So `TableSurveys` spares the last survey for a VERIFIED if this very run made the first one, from no kept slice, and a fresh count and definition agree with it.
The count covers empty slices, which have no scan. A resumed run cannot know how old its reads are, and a list of keys guides repairs, so both still read a third time.
An UPDATE after a slice's last read was always unseen until the gate. That last read is now earlier if the archive's scan outlasts the table's.

`tools/benchmark/inputs.py` verified 3 million narrow rows on four cores for 20 and 24 CPU seconds, the server's included, against 12 with a folder as the source.
The build before took 29 seconds, and once 99 for a cause that we did not find.

## One read

`ReadBenchmark` reads 2 million rows of 550 bytes, whose key follows the heap. These are medians of three.

| Read | Wall s | Client CPU s | Server CPU s |
|---|---|---|---|
| Bare binary COPY | 2.40 | 1.31 | 2.36 |
| Checksums alone, as in a survey | 2.92 | 2.72 | 2.50 |
| Checksums and row hashes | 2.95 | 3.23 | 2.45 |
| A count, and the bounds | 0.34 | 0.02 | 0.32 |

That is 81% of the bare rate, or 73% with the count and the bounds. Five other runs gave 69 to 94%, so the goal is not safely met.
For 5 million rows it makes 15 CPU seconds. The design measured 19.3 for ClickHouse and 59 for reladiff, with a similar time for the server's bare COPY.
**Neither was run again:** conda-forge had neither, and Debian's ClickHouse is of 2018.

| Attempt | Gain by itself | Fate |
|---|---|---|
| Decode no value in a survey | 16% of the client's CPU in that read | Kept |
| Keep row hashes in 256 buckets, to sort each in the cache (540f1578) | For a million rows the sort fell from 150 to 50 ms, but adding rose from 470 to 555 ms. | Removed |
| Receive the COPY on a second thread (0594ca46) | None in three runs, for 10 to 35% more of the client's CPU. The server takes nearly as long as the client. An idle machine might differ. | Removed |
| Force a bitmap scan, with 64 MB of `work_mem` (540f1578) | See below. | Removed |

SHA-256 takes 0.5 s for a million rows and the driver 0.65 s, which leaves 0.45 s to save in the client.

## A key that does not follow the heap

With 1,000 tenants interleaved, an index scan fetches a page for each row. A bitmap scan read half of such a table in 1.2 s instead of 5.1, and we thought that was the cure.
But it gains only where a page has several rows of one slice. With 40 slices of a million rows in all, the server took 5.8 s without it and 6.3 s with it, against 1.3 s for a bare COPY.
**So a large table with such a key is read at a fifth of the bare rate.** The earlier 58% came from a table of three slices.
Only slices in the heap's order would mend that. They need one snapshot for the whole read, and the guarded script could not name them.
