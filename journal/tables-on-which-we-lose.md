# `nested`, `columns` and `pages` again

The goals were leads of 1.1, 1.0 and 0.6 over ClickHouse, from 0.90, 0.82 and 0.46. **Those of `nested` and `pages` are missed:** `pages` gained a few percent, and `nested` nothing.
`columns` gained about a tenth. That took its lead from 0.90 to 1.02 in one series here, but would give only 0.92 from the 0.82 of a quiet machine, where it was not timed.

## Method

All runs had 4 cores of an AMD EPYC VM with AVX-512, whose load was 20 to 90 on 32 cores. Equal whole runs differed by 10%. For the reader's loops, one thread ran all versions in turn, file by file, each in its own
class loader, on 300 MB of a table at a quarter of full size. It required equal sums of row hashes. **Each file's least time wandered by 4%, and gave two wrong verdicts.** The sum of all its times after three rounds agreed within 2%,
since the versions then meet the same neighbours. Profiles are async-profiler's.

## Where a cold run goes

CPU seconds at a quarter of full size, before the changes. The last row does not grow with the table.

| | `nested` | `columns` | `pages` |
|---|---|---|---|
| Decompressing | 5.3 | 2.8 | 3.4 |
| Decoding, checks, row hash and digests | 10.0 | 9.5 | 2.1 |
| SHA-256 and CRCs | 1.9 | 2.3 | 2.3 |
| Two reads, and comparing them | 0.9 | 0.8 | 1.3 |
| New buffers | 0.2 | 1.2 | 0.6 |
| Storing, key checks and drill-down | 2.2 | 1.4 | 1.3 |
| Compilers, start-up and the leader | 11.0 | 9.4 | 7.2 |

On `pages`, ClickHouse's whole time is about that of our decompression, checksums and reads. In the reader no loop of ours has a tenth.

## Each change by itself

The reader's figures are CPU seconds of one warm thread on `columns`, in three processes.

| Change | Before | After | Kept |
|---|---|---|---|
| Exact bounds are sought in the pass that checks a dictionary, plain numbers are copied in bulk, and decimals are narrowed in one loop | 9.11, 8.80, 9.14 | 8.55, 8.22, 8.94 | Yes |
| Indexes are unpacked 16 at a time, with AVX-512 | 8.55, 8.22, 8.94 | 8.29, 8.10, 8.60 | Yes, after 128 million, which earn back the trial |
| Integers share no dictionary's terms | 8.29, 8.10, 8.60 | 8.18, 7.83, 8.15 | From 65 entries on, which was within 1% of that and keeps constant runs free |
| Decimals look for four zeros before they strip them | 8.38, 8.02, 8.01 | 8.17, 7.90, 8.11 | Yes, though it is within the noise |
| Short strings share no terms either | 8.17, 7.90, 8.11 | 9.14, 8.70, 8.98 | No |
| Values among NULLs are always hashed apart | 8.29, 8.10, 8.60 | 8.36, 8.04, 8.37 | No |
| Up to ten columns wait in a queue, and are summed in registers | The pairs had 9% of the profile, and the terms 7%. | 13%, and 7% | No. The kernel is bound by its arithmetic, and not by the cache as we had guessed. |
| A nested string's header is written in the loop that copies it | 7% of `nested`'s profile | 8% | No. The first store to each line pays either way. |
| Large buffers come from `malloc` | 1.2 and 0.5 s in two cold profiles of `columns` | Under 0.1 s | Yes |

An earlier attempt at the first had made the archive 15% slower, and so did ours at first. The cause was a `BigInteger` for each entry of the batch that held the bound.

`allocateDirect` cleared each buffer in small pages and to its power of two, after which we gave those pages back to get huge ones. Memory from `malloc` escapes the JVM's limit, which also used to start the collections that free it.
So a dropped buffer now gives back its pages and waits for its next use.

All kept changes of the reader, in one process each: `nested` 10.98 → 10.89, `pages` 3.63 → 3.65, `wide-time` on another seed 11.67 → 11.75, and `columns` under `-XX:UseAVX=2` 14.26 → 13.34.

## Whole cold runs

These are CPU seconds on new seeds, in turn, with every answer checked. *After* has all of the above, with an earlier trial of the unpacker, and none of the new codecs.

| | Before | After | ClickHouse |
|---|---|---|---|
| `columns`, 0.7 of full size, on 3 cores | 58.6, 51.2, 56.8 | 50.3, 51.1, 50.1 | 51.6, 51.1, 50.4 |
| `columns`, a quarter | 27.5, 26.8, 29.1 | 27.8, 25.8, 27.7 | 18.8, 20.0, 20.1 |
| `nested`, a quarter | 32.4, 29.8, 33.8 | 31.7, 34.4, 34.0 | 25.5, 27.1, 27.9 |
| `pages`, a quarter | 23.4, 19.3, 20.2 | 21.2, 19.1, 21.0 | 9.9, 11.0, 10.6 |

Run at once on the same cores, `columns` gave 30.5 → 30.5 and 26.6 → 24.8, `nested` 24.7 → 24.7 and 31.8 → 32.8, and `pages` 19.4 → 18.4 and 20.0 → 19.0.

## `pages` is still fetched 2.5 times

A file that is too large to hold is read for its SHA-256, to confirm that, and to be parsed. The parse could be the confirming read, if it passed by the cache and the blocks that it skips were read afterwards.
The pass that this saves took 0.27 of 18 CPU seconds. In return one bad first read would restart the whole chunk, so it was not built.

## Idle cores in a short job

A cold job of 7 to 10 s keeps 83 to 87% of its cores busy, and we did not raise that. The JVM takes 0.9 s to its first task, on two cores. After the last scan comes 1.1 s in a chain of steps: merging, sealing and comparing
take 0.1 to 0.3 s, the drill-down 0.5, and the second listing, the commit and the exit 0.2 to 0.4. Between two scans a place is empty for 10 to 30 ms.

Three spare places on 4 cores, instead of one, did not fill those gaps. On `columns` 3.34 cores were busy against 3.32, and the runs took 6.2, 5.8 and 6.3 s against 5.7, 4.9 and 5.6.
On `wide-time` from a disk they took 8.8, 8.4 and 9.3 s against 9.3, 8.9 and 8.8.
