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

| Attempt | Gain by itself | Fate |
|---|---|---|
| Decode no value in a survey | 16% of the client's CPU in that read | Kept |
| Keep row hashes in 256 buckets, to sort each in the cache (540f1578) | For a million rows the sort fell from 150 to 50 ms, but adding rose from 470 to 555 ms. | Removed |
| Receive the COPY on a second thread (0594ca46) | None in three runs, for 10 to 35% more of the client's CPU. The server takes nearly as long as the client. An idle machine might differ. | Removed |
| Force a bitmap scan, with 64 MB of `work_mem` (540f1578) | See below. | Removed |

SHA-256 takes 0.5 s for a million rows and the driver 0.65 s, which leaves 0.45 s to save in the client.

## Against other tools

We first thought that ClickHouse could not be had, but the main benchmark already installs 26.7 as a library. `ReadBenchmark` now has it sum a 64-bit hash of the same 2 million rows over one connection.
These are medians of three, on eight reserved cores at a load of 30. Our client is warm, and ClickHouse's time includes its start.

| Read | Wall s | Client CPU s | Server CPU s |
|---|---|---|---|
| Bare binary COPY | 2.39 | 1.37 | 2.81 |
| ClickHouse | 4.56 | 4.54 | 3.95 |
| Checksums alone | 3.10 | 2.33 | 2.48 |
| Checksums and row hashes | 2.68 | 2.72 | 2.15 |
| A count, and the bounds | 0.42 | 0.03 | 0.77 |

One read takes 4.9 CPU seconds, or 5.7 with the count and the bounds, against ClickHouse's 8.5. It has 77 to 89% of the bare rate.
**reladiff was not run,** since neither conda-forge nor Debian has it. The design measured 59 s for two sides of 5 million rows on another day, and our one side of that size would take 12.
That is a fifth of its whole run, but two fifths of one side, so the goal of a third is not shown.

## A key that does not follow the heap

With 1,000 tenants interleaved, an index scan fetches a page for each row. A bitmap scan read half of such a table in 1.2 s instead of 5.1, and we thought that was the cure.
But it gains only where a page has several rows of one slice. With 40 slices of a million rows in all, the server took 5.8 s without it and 6.3 s with it, against 1.3 s for a bare COPY.
**So a large table with such a key is read at a fifth of the bare rate.** The earlier 58% came from a table of three slices.
Only slices in the heap's order would mend that. They need one snapshot for the whole read, and the guarded script could not name them.

We then tried four other ways with `psql`, on 2 million such rows, twice each at a load of about 55. A bare COPY took 3.0 to 3.2 s.

| Wall seconds | `shared_buffers` of 128 MB | The whole table in `shared_buffers` |
|---|---|---|
| 40 slices of the key, as today | 20.1, 21.0 | 7.4, 8.1 |
| The same, fetched by their sorted `ctid`s | 30.5, 27.1 | 9.2, 9.7 |
| 10 slices, by bitmap scans | 7.3, 8.0 | 5.9, 6.2 |
| 40 ranges of `ctid` | 3.8, 3.0 | 2.7, 3.0 |

Only the last reaches the goal, and it stays out, because an update moves a row from one such range to another.
