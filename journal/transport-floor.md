# A warm worker over TLS: what was left above the floor

**Problem.** The main job had not become faster since 0.6.0. Its goals are 1.25 times that speed with a store's checksums, 1.3 times without, and 92% busy cores.

## Method

The job is `wide` at 0.3 of its size: 14.4 million rows, 5.8 GB and 16,311 files, at 30 ms a request. A *race* runs several workers at once on the same 8 cores of a Zen 5 VM, whose load
was 60 to 200. Equal workers differ by 4% in one race, so small changes are judged by the CPU time of their own threads, or by their share of a profile beside the codecs'. Every answer was checked.

| Percent of a warm worker's profile | Before | After | What sets it |
|---|---|---|---|
| Inflate and zstd | 42 | 41 to 43 | The files. No other build of either library was faster. |
| SHA-256 and block CRCs | 11.6 | 9.4 to 10.2 | The processor's SHA instructions |
| Event loops | 12.3 | 12.7 | The kernel 4.5, the TLS library 3.0, the copy into the file's buffer and the CRC 2.1 |
| Virtual threads | 3.7 | 2.5 | Wake-ups, and signing 0.7 |
| Decoding, checks and the row hash | 13 | 13 | See [decoding-speed.md](decoding-speed.md). |
| Digests, tables, indexes, scratch and comparing | 8 | 8 | No method has over 1.3. |
| Compilers, the collector, and calls to the leader | 7 | 5 to 7 | They follow the number of tasks, not of rows. |

## Against 0.6.0

**Every goal is missed.** `bf020084` and `4d198599` ran in turn, three times each, on a VM of 32 cores that ran nothing else. Two series ran side by side, each on its own 8 cores. The figures include all other
work on speed up to that commit.

| CPU seconds for 48 million rows | 0.6.0 | Now | Ratio of the medians | Goal |
|---|---|---|---|---|
| A worker's second job over TLS, with a CRC | 168, 175, 170 | 163, 158, 162 | 1.05 | 1.25 |
| Its busy cores | 84, 84, 84% | 85, 84, 75% | | 92% |
| The same without checksums | 209, 207, 202 | 182, 177, 177 | 1.17 | 1.3 |
| Its busy cores | 85, 85, 85% | 79, 79, 74% | | 92% |
| Cold `wide`, for which ClickHouse took 174, 164, 165 | 163, 171, 163 | 146, 148, 143 | A lead of 1.13 | 1.3 |
| Cold `wide-time`, with damage in every shard; ClickHouse 210, 196, 199 | 162, 169, 158 | 152, 151, 144 | A lead of 1.32 | 1.4 |
| Verify, rewrite 1% of the archive's files, verify and certify | | 180, 170, 163 | A lead of 1.94 over two runs | 2.5 |

In the last run both workers lost 1 to 3 s of wall time, and we do not know why. At 0.4 of the size, an earlier state gave 1.07 with a CRC and 1.15 without.
Verifying 30 million generated rows on all 32 cores took 6.5 s (6.0 to 6.9) against 6.6 (6.3 to 6.7), with 7% less CPU time.

The gains below add up to about 10%, which is twice what the whole job shows. We suppose that a job of full size passes 0.6.0's thresholds by itself, so that the first of them helps only smaller jobs.

## Kept

| Change | Gain by itself |
|---|---|
| A worker optimises at the JVM's own thresholds | Third jobs: 39.6 to 36.7 CPU seconds. Fourth jobs: 40.7 to 38.9. The first job costs 3% more. |
| Its virtual threads get a quarter of the cores as carriers | Their threads took 2.8 s of 46, and now take 1.6. One carrier gave 1.2 to 1.5, but any slow step would then stop every request. |
| A file is hashed in pieces of 1 KB, and each block's CRC is taken afterwards | 0.27 to 0.24 of the codecs' time, or 1.4% of a job. A loop of its own showed no gain, so this is uncertain. |
| A body goes from the TLS buffer straight into the file's | Not measured. It saves a copy of about 0.6% for each download without a CRC. |
| Two event loops for 8 cores, where there were three | None that we could measure |
| The questions above a source overlap, and a client makes no event loops | By count, about four round trips in each listing. In a log of loaded classes, 55 ms of a client's start. |

The launcher's high thresholds suit a process that lives for seconds. But Netty's code runs once a request, so it needed 60,000 requests to leave its profiling form, in which all threads write the same counters.

With few carriers, no fetch may compute for long. So the copy of a large file, and an MD5 or SHA of over 256 KB, move to a thread of their own (`Parallel.offCarrier`). On `pages`, with a CRC and with MD5, a
warm worker then took 11.4 and 13.3 s, where it had taken 10.5 and 14.2.

## Not kept

| Attempt | Result |
|---|---|
| Event loops that poll every 2 or 4 ms, as in interrupt coalescing (`34d49821`) | They took 6.7 and 6.2 s, against 6.2. Their time follows the bytes, not the wake-ups. |
| Event loops on virtual threads, to share the carriers (`34d49821`) | The whole transport took 8.0 s, against 7.1. |
| Blocking sockets without Netty (`8bc9a38`), now on two carriers | 6.3 s against 7.1, which is 2% of a job. It still has no deadlines. |
| A signer of our own (`10026d8f`, removed by `ad5e2565`) | Signing is 0.7 to 1.1% of a job, which does not pay for a second implementation. |
| 8 tasks at once in place of 24, to spare the caches | The tasks' threads took 35.2 s, against 35.0. |
| Chunks of at least 64 MB | 0.99 over seven races, and 19% more resident memory |
| Huge pages for `malloc` | 0.97 over seven races, from 0.90 to 1.03. It added only 80 MB of huge pages, so we take that for noise. |
| Huge pages for the files' buffers, only in a loop of its own | Copying and hashing took 0.71 s a GB against 0.78, which would be 1% of a job. |
| G1 regions of 16 MB | 1.06, 0.98 and 1.05 |
| The parallel collector, with one carrier | 0.95 against a worker that logged its tasks, and 1.07 |
| Thresholds at a third of the JVM's | 1.05, 0.95 and 0.97, and the first job cost 5% more |
| The JVM's own limits on inlining | The first job cost 16% more, and the next 32%. Then 0.98 and 1.05. |
| BLAKE3 on eight lanes | See [file-hash.md](file-hash.md). |

### Hashing two files in turns

Each of SHA-256's instructions waits for the one before, so a core could run two hashes in nearly the time of one. Java has no such kernel, but two `MessageDigest`s that take 64 bytes in turn
overlap in the processor. In a loop of its own, that took 0.49 to 0.58 s a GB against 0.62, and 0.71 to 0.75 against 0.79 when the machine was busiest.

`edd9b34a` paired a file with any other that had arrived, which reached only a quarter of the hash's time. `c4dcaa80` held each file back until the next was there, which reached four fifths.
The hash then took 0.22 to 0.23 of the codecs' time, against 0.24: under 1% of a job, for one more file in memory. `1406d74a` removes both. We suppose that the other thread of each core already fills
the gaps, so a processor without such threads might gain 2%. Calling the JDK's internal block function directly crashed the JVM.

## Idle cores

Sampled every 0.2 s on an otherwise idle machine, the worker's cores were mostly over 90% busy from the first scan to the last. The rest is about 3 s for a job of any size: 2 s for one client's end, the next one's start
and the first page of the listing, and 1 s for the drill-down, the second listing and the commit. So only a job of 40 s or more can be 92% busy.

## The last figures

`bf020084` and `f134082b` with the change of `936907b4` ran in turn, three times each, on a VM of 32 cores. Both TLS series and the cold runs ran side by side, on their own 8 cores.
The host was noisier than before: the VM waited 1 to 45 s a turn for its processors. The peers ran four at a time, on all cores, which probably slowed them more than our runs were slowed. So the leads are flattered.

| CPU seconds for 48 million rows | 0.6.0 | Now | Ratio of the medians | Goal |
|---|---|---|---|---|
| A worker's second job over TLS, with a CRC | 182, 171, 180 | 156, 179, 176 | **1.03, within the noise** | 1.25 |
| Its busy cores | 79, 85, 82% | 84, 84, 83% | | 92% |
| Its first job | 250, 205, 219 | 183, 199, 193 | 1.14 | |
| The second job without checksums | 216, 201, 214 | 174, 199, 194 | 1.10 | 1.3 |
| Cold `wide`; ClickHouse 187, 206, 182 | 210, 167, 178 | 137, 149, 144 | A lead of 1.30 | 1.3 |
| Cold `wide-time`; ClickHouse 223, 252, 211 | 221, 171, 185 | 159, 170, 166 | A lead of 1.34 | 1.4 |
| The repair cycle | 220, 209, 219 | 180, 201, 195 | A lead of 1.92 | 2.5 |

Cold `wide` took 146 in the earlier series, and ClickHouse 165, so nearly all of the larger lead is ClickHouse's loss. We do not count that goal as met. The further event loops did not show in the busy share with a CRC.

| 20 million generated rows on 32 cores | The baseline, `8641ca5` | 0.6.0 | Now |
|---|---|---|---|
| `verify`, wall seconds | 12.2, 12.2, 13.2 | 5.8, 5.8, 6.7 | 5.9, 6.8, 6.2 |
| Its CPU seconds | 255, 252, 273 | 103, 101, 115 | 100, 107, 106 |
| 20 certificates, wall seconds | | 1.9, 2.0, 2.2 | 2.0, 2.2, 2.3 |
| Their CPU seconds | | 5.6, 5.9, 6.5 | 6.7, 7.0, 7.4 |

The profile explains the miss. The codecs take 42 to 45%, the transport 16%, decoding and the row hash 13%, and SHA-256 10%. The only change that gained over 2% was [BLAKE3](file-hash.md), which we could not keep.

### The workloads, as the manual described them

| Workload | Table | Writers of source and archive | Damage |
|---|---|---|---|
| `wide` | Revisions of 550 bytes, sorted | pyarrow: gzip, zstd | A few rows in 5 of 150 shards |
| `wide-clean`, `wide-time`, `wide-48` | The same in time order | The same | None; 1 to 3 rows in every shard; 48 |
| `wide-clusters` | The same, one source file a shard | The same | Clusters of rows |
| `wide-by-day` | The same, archived by day | The same | 12 rows |
| `whale` | Narrow shuffled rows, 75% of one tenant | The same | 6 rows |
| `tiny` | 11 wide rows for each archive file | The same | A few rows |
| `invoices` | Timestamps and decimals as text | parquet-java: gzip, Snappy | A few rows in every shard |
| `readings` | 4 columns, 1,000 shards by a map | Polars: zstd; parquet-java: LZ4, delta | Clusters |
| `audit` | Repetitive JSON, archived by period | DuckDB, Polars: zstd | Clusters |
| `nested` | Lists and structs | pyarrow: Snappy; DuckDB: zstd | A few rows |
| `columns` | 100 columns | DuckDB, pyarrow: Snappy | A few rows |
| `pages` | Text of up to megabytes, one source file a shard | pyarrow, DuckDB: Snappy | Clusters |
| `blobs` | Random bytes | pyarrow: none; DuckDB: Snappy | None |
| `counters` | Narrow numbers | Polars: LZ4; DuckDB: zstd | A few rows |
| `documents` | JSON of 4 KB | pyarrow: LZ4; DuckDB: zstd | A few rows |
| `embeddings` | Lists of 384 floats | Polars, pyarrow: Snappy | A few rows |
| `small` | 1,000 wide rows | pyarrow | A few rows |
| `messages` | Chat messages; held out of all tuning | DuckDB: Snappy; Polars: zstd | Clusters |
| `payments` | 24 mixed columns; held out too | parquet-java, pyarrow: Snappy | A few rows |

### All tables at the time of the earlier series

| Workload | GB | Cold | Warm | 0.6.0, cold | DuckDB 1.5 | Polars 1.44 | ClickHouse 26.7 | Floor | Cold lead | Warm lead | Cold peak GB |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `wide` | 20 | 136 |  | 158 | 196 | 208 | 154 | 78 | **1.13** |  | 1.1 |
| `wide-time` | 20 | 140 | 123 |  | 224 | 283 | 193 | 75 | **1.38** | **1.57** | 1.1 |
| `tiny` | 4 | 111 | 73 |  | 254 | 271 | 236 | 22 | **2.12** | **3.24** | 1.2 |
| `whale` | 10 | 153 | 105 |  | 334 |  | 314 | 40 | **2.05** | **2.99** | 1.7 |
| `readings` | 2 | 103 |  |  | 184 | 138 | 223 | 7 | **1.35** |  | 3.1 |
| `counters` | 7 | 74 (72–76) | 49 | 91 | 104 | 97 | 110 | 22 | **1.31** | **1.96** | 2.1 |
| `audit` | 3 | 82 | 65 |  |  |  | 105 | 22 | **1.27** | **1.61** | 1.6 |
| `invoices` | 10 | 115 | 87 |  | 142 | 183 | 145 | 43 | **1.23** | **1.62** | 1.7 |
| `messages` | 10 | 93 | 57 |  | 80 | 87 | 95 | 33 | **0.86** | **1.41** | 2.7 |
| `payments` | 9 | 75 |  |  | 58 | 74 | 57 | 31 | **0.76** |  | 1.9 |
| `nested` | 9 | 120 (114–120) | 74 | 132 | 112 | 106 | 92 | 30 | **0.76** | **1.23** | 1.5 |
| `columns` | 10 | 102 (93–103) | 60 | 127 | 76 | 100 | 78 | 34 | **0.74** | **1.26** | 3.6 |
| `documents` | 9 | 72 (61–75) | 48 | 128 | 52 | 47 |  | 26 | **0.65** | **0.98** | 2.8 |
| `embeddings` | 10 | 52 (52–57) | 38 | 81 | 40 | 54 | 33 | 13 | **0.62** | **0.86** | 1.0 |
| `pages` | 11 | 74 (71–75) | 51 | 96 | 41 | 46 | 31 | 42 | **0.42** | **0.61** | 2.0 |
| `blobs` | 10 | 35 (30–37) | 22 | 44 | 12 | 17 | 17 | 13 | **0.35** | **0.56** | 2.4 |
