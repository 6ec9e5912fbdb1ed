# Speed: from the baseline to now

## Against the release `1098d63`

The drill-down, the cutting of chunks, the S3 throttle and the progress reports had changed since that release, and nobody had timed
them on one machine. We ran the release and the new code in turn, a whole round of the benchmark each, on the same data (seed 46811,
new), with no untimed round. [The manual](../docs/performance.md) has the method, the commits and the numbers of runs. Every answer was right.

| Work | Release CPU | New | Release wall | New |
|---|---|---|---|---|
| 50 million wide rows | 159 (152–168) | 159 (152–162) | 7.4 (7.0–8.1) | 6.9 (6.5–7.2) |
| DuckDB, grouping, in the same turns | 309 (296–337) | 296 (287–313) | 15.1 (14.1–16.0) | 14.1 (13.5–15.3) |
| DuckDB, digests | 296 (286–325) | 293 (281–303) | 15.6 (14.8–18.4) | 15.3 (14.9–16.4) |
| 300 million narrow rows | 281 (279–294) | 280 (264–283) | 11.2 (11.1–12.3) | 11.1 (10.4–11.4) |
| DuckDB, digests | 583 (541–608) | 565 (520–574) | 25.8 (24.0–27.5) | 24.8 (23.2–25.6) |
| 500,000 tiny files | 73 (72–75) | 70 (67–73) | 5.4 (5.2–5.8) | 5.0 (5.0–5.5) |
| DuckDB, grouping | 359 (342–373) | 344 (331–367) | 59.8 (58.1–65.0) | 58.4 (56.0–62.9) |
| Wide rows, clean | 153 (145–157) | 151 (137–156) | 6.7 (6.3–7.0) | 6.5 (5.9–6.8) |
| Every shard damaged | 165 (160–173) | 165 (144–173) | 7.1 (6.8–7.4) | 7.0 (6.1–7.5) |
| Every row different | 174 (164–178) | 174 (153–183) | 9.8 (8.9–10.5) | 9.3 (8.4–10.7) |
| Repair: the first run | 157 (150–160) | 156 (141–166) | 7.1 (6.8–7.4) | 6.8 (5.9–7.6) |
| Repair: nothing changed | 8.1 (7.7–8.5) | **9.0 (7.4–10.6)** | 1.56 (1.50–1.63) | 1.51 (1.31–1.65) |
| Repair: one file written again | 13.9 (11.4–18.3) | 14.6 (12.7–16.5) | 2.44 (2.21–2.83) | 2.30 (2.11–2.72) |
| Tiny files, a bare listing | 37 (31–45) | 37 (31–42) | 1.70 (1.48–1.98) | 1.68 (1.50–2.00) |
| Tiny files, `status` | 1.8 (1.7–2.0) | 1.8 (1.6–2.1) | 0.68 (0.65–0.80) | 0.69 (0.60–0.87) |
| Tiny files, `verify` again | 13.8 (12.8–14.5) | **14.7 (14.0–16.8)** | 2.49 (2.19–2.60) | 2.44 (2.24–2.61) |
| Tiny files, `check` | 13.4 (12.2–14.0) | **15.2 (13.9–17.1)** | 2.09 (1.93–2.26) | 2.21 (2.05–2.39) |
| 1,000 rows | 8.6 (8.0–9.6) | **9.9 (8.6–11.4)** | 1.73 (1.59–1.91) | 1.87 (1.53–2.07) |
| `status` | 1.8 (1.6–2.0) | 1.7 (1.7–2.0) | 0.66 (0.58–0.74) | 0.65 (0.60–0.78) |
| Cluster: one process | 149 (147–155) | 157 (147–158) | 6.8 (6.7–7.3) | 6.7 (6.3–7.0) |
| Cluster: five nodes | 169 (165–172) | 173 (169–177) | 7.7 (7.5–7.9) | 7.8 (7.5–7.9) |
| 50 million wide rows in MinIO | 210 (201–227) | 212 (198–223) | 23.0 (21.8–26.0) | 22.7 (21.5–24.6) |
| The same with 100 ms a request | 227 (220–248) | 228 (222–238) | 25.9 (24.3–27.4) | 25.0 (24.4–26.1) |

**No gain is claimed.** The wide rows and the tiny files look 4% to 7% faster in places, but DuckDB, which is the same program on both sides,
was also 1% to 6% faster in the new code's turns. The VM waited 109 s for its host's processors in two of the release's turns, and at most 44 s
in the new code's. The one clear change is the wide rows' peak memory: 2.3 GB in every run before, and 2.1 GB in every run now.

**Short commands take 1 to 2 CPU seconds more** (bold), in about the same wall time. The time is the optimising compiler's; we did not find the
change that gives it more work, and changed nothing. We repeated an unchanged `verify` of 1,000 rows on two shared cores, twelve times
each in turn. CPU seconds, as median (range):

| Trial | Release | `62ce9e4` |
|---|---|---|
| The JVM sized for 2 processors | 2.7 (2.3–3.5) | 2.8 (2.4–3.8) |
| Sized for 32 (`-XX:ActiveProcessorCount=32`) | 4.6 (3.6–5.1) | 5.3 (4.4–6.7) |
| The same, medians of three builds of each | 4.5, 4.4, 4.4 | 5.1, 5.0, 5.2 |
| The same without the optimising compiler | 2.2 (2.0–3.0) | 2.3 (1.9–2.8) |

- Our first guess was luck in the stored profiles, since each side had been built once. Three builds agree, so it is not.
- The second was more code generated at start-up. But 804 and 805 classes came from outside the cache.
- A first `verify` runs the same numbers of tasks on both. The compiler's extra time is spread over many methods, mostly the JDK's.

Both `cluster` rows are also just above the release's range in CPU. "One process" is the same work as the wide rows and as a repair's
first run, which were level in twelve runs, so we take it for noise; the third VM did run a later commit.

**Four goals changed sides with no real change of speed.** They lie within the noise, and another day may turn them again.

| Goal | `0fdc21d`, on its day | The release, on this day | The new code |
|---|---|---|---|
| Wide rows, 2 times DuckDB in wall time | 1.97 | 2.05 | 2.04 |
| Narrow rows, 2 times in CPU | 1.96 | 2.08 | 2.02 |
| Tiny files, 5 times in CPU | 5.2 | 4.9 | 4.9 |
| A cluster, at most 15% more wall time | 14.7% | 14.7% | 15.3% |

The manual sets the new code against the five DuckDB runs of its own turns. All ten would give 5.1 for the tiny files, but only because
they include the turns in which the VM was slow.

S3 ran at full size for the first time, and kept 91% of its speed with the delay, where a fifth of the size had kept 87%. But it takes
three times as long as from local files even without a delay, with most cores idle. We did not find out whether MinIO, the
benchmark's proxy or our client sets that pace.

## Against the baseline

`baseline` and `0fdc21d` in turn, with the method of the manual (seed 73019, not used while tuning), in three rounds. The baseline ran
once a round. So did `0fdc21d` for damage, repairs and MinIO, and twice for the rest. Rows down to `check` are from one
32-core VM, and the rest from another, about a tenth faster. The baseline could do every row, and gave the right answers. Seconds,
as median (range).

| Work | Baseline CPU | `0fdc21d` | Gain | Baseline wall | `0fdc21d` | Gain |
|---|---|---|---|---|---|---|
| 50 million wide rows | 537 (530–574) | 159 (151–164) | 3.4 | 21.8 (21.5–23.8) | 7.0 (6.7–9.7) | 3.1 |
| 300 million narrow rows | 1,775 (1,762–1,923) | 276 (266–290) | 6.4 | 62.1 (61.9–66.7) | 10.9 (10.3–12.2) | 5.7 |
| 500,000 tiny files | 311 (309–313) | 69 (66–74) | 4.5 | 15.3 (15.3–15.6) | 4.9 (4.8–5.7) | 3.1 |
| 1,000 rows | 11.9 (10.0–12.0) | 10.4 (9.4–12.1) | 1.1 | 2.4 (2.2–2.4) | 1.9 (1.6–3.9) | 1.3 |
| `status` | 2.8 (2.6–3.1) | 2.0 (1.7–2.4) | 1.4 | 1.0 (0.9–1.2) | 0.7 (0.6–1.3) | 1.5 |
| Tiny files, `verify` again | 49 (48–51) | 15 (14–15) | 3.2 | 3.8 (3.6–3.8) | 2.6 (2.2–2.9) | 1.5 |
| Tiny files, `check` | 47 (46–50) | 13 (13–15) | 3.5 | 3.6 (3.5–3.7) | 2.1 (2.0–2.9) | 1.7 |
| Wide rows, clean | 501 (462–537) | 137 (133–143) | 3.7 | 20.0 (18.5–21.4) | 5.9 (5.7–6.1) | 3.4 |
| Every shard damaged | 563 (533–568) | 153 (145–158) | 3.7 | 21.9 (20.7–22.0) | 6.5 (6.2–6.7) | 3.4 |
| Every row different | 558 (551–583) | 162 (155–163) | 3.4 | 23.8 (23.4–25.0) | 8.9 (8.5–8.9) | 2.7 |
| Repair: the first run | 519 (487–523) | 140 (139–148) | 3.7 | 21.0 (20.0–21.3) | 6.3 (6.2–6.6) | 3.4 |
| Repair: nothing changed | 13.3 (13.3–13.5) | 7.6 (7.1–7.7) | 1.7 | 1.7 (1.7–1.7) | 1.4 (1.3–1.4) | 1.2 |
| Repair: one file written again | 28.6 (28.5–30.7) | 13.2 (12.4–13.3) | 2.2 | 4.5 (3.5–5.0) | 2.1 (2.1–2.2) | 2.1 |
| 10 million wide rows in MinIO | 163 (154–177) | 65 (65–70) | 2.5 | 12.6 (11.6–13.5) | 6.9 (6.5–7.0) | 1.8 |
| The same with 100 ms a request | 167 (157–167) | 70 (68–72) | 2.4 | 14.0 (13.8–14.5) | 7.9 (7.6–8.0) | 1.8 |
| Cluster: one process | 505 (504–508) | 147 (143–160) | 3.4 | 20.7 (20.6–20.8) | 6.6 (6.3–7.2) | 3.1 |
| Cluster: five nodes | 544 (528–546) | 165 (158–178) | 3.3 | 22.3 (21.5–22.8) | 7.5 (7.2–8.2) | 3.0 |

The gains are from the [reader](parquet-reader.md), the [row hash](row-hash.md), the [fingerprint writer](uniqueness.md), the
[local listing](tiny-files.md) and a [shorter warm-up](warm-up.md).

- For 1,000 rows the ranges overlap, as do the wall times of `status`. In the last round the VM's processors waited 221 s for the host's
  during our turn, against 13 to 48 s in the other turns, and the 9.7 s and the 3.9 s are from then.
- On the second VM the wide rows took 140 and 147 CPU seconds, about half of what DuckDB took on the first. That does not meet the goal:
  the baseline was faster there too, and DuckDB did not run there.
- Goals that are ratios to our own run got harder. The cluster's extra cost fell from 39 to 18 CPU seconds, and rose from 8% to 12%.

DuckDB on that day, three runs each:

| Work | CPU | Wall | Peak memory | `0fdc21d`'s memory | Its lead in CPU | In wall time | Decompression alone |
|---|---|---|---|---|---|---|---|
| Wide rows, grouping | 291 (277–301) | 13.9 (13.3–14.3) | 11.3 GB | 2.3 GB | | 1.97 | 65 (63–70) |
| Wide rows, digests | 288 (274–294) | 15.4 (14.4–15.5) | 3.5 GB | | 1.81 | | |
| Narrow rows, digests | 543 (539–550) | 24.2 (24.1–24.6) | 11.5 GB | 8.5 GB | 1.96 | 2.2 | 66 (66–66) |
| Tiny files, grouping | 356 (346–358) | 57.9 (57.2–59.0) | 3.6 GB | 3.0 GB | 5.2 | 11.7 | 12 (12–12) |

That made 315,000 wide rows a core-second. The bare listing took 32 (28–46) CPU seconds and 1.6 (1.6–2.0) s.

### The first release

From another day's run, with another seed (90127) and VM, three times each. Compare the gains, not the seconds.

| Work | Baseline CPU | `ccfdee5` | Gain | Baseline wall | `ccfdee5` |
|---|---|---|---|---|---|
| 50 million wide rows | 557 (471–582) | 182 (178–191) | 3.1 | 22.9 (19.5–24.2) | 8.6 (8.2–9.2) |
| 300 million narrow rows | 1,839 (1,697–1,946) | 314 (302–342) | 5.9 | 65.6 (63.4–71.7) | 13.5 (12.9–15.4) |
| 500,000 tiny files | 322 (285–328) | 103 (102–115) | 3.1 | 15.8 (14.4–16.8) | 8.0 (7.9–9.5) |
| 1,000 rows | 11.6 (11.6–12.1) | 15.0 (14.4–15.7) | **0.8** | 2.1 (2.0–2.4) | 2.3 (2.3–2.8) |
| `status` | 2.7 (2.6–3.1) | 1.4 (1.4–1.9) | 1.9 | 1.0 (0.9–1.0) | 0.8 (0.8–1.1) |

The small job had got slower; [warm-up.md](warm-up.md) has what was done about it. Against DuckDB that release stood at 1.5, 1.6 and
3.1 times in CPU, for wide rows, narrow rows and tiny files. `status` then took less CPU than it does now, and we have not looked for the cause.

## Which DuckDB query

One run each on 5 million wide rows, on a busy machine, in CPU seconds: an exact full join 44; grouping both sides by key 34 with the
64-bit hash and 53 with MD5; digests by workspace first 36 and 59. Only the 64-bit forms went on to the full runs. For wide rows they
were level. For narrow rows digests first won (168 against 201 on 90 million rows). For tiny files only grouping was run.

Against the MD5 form, which is nearer to our guarantee, the first release was 2.2 times as fast on wide rows (427 against 192, one run each). We do not count that:
the goal names the fastest query.

## JVM flags: nothing to keep

Stored profiles and huge pages came later, and did help: see [warm-up.md](warm-up.md).

The JIT costs about 15 CPU seconds a run, and profiled code is slow while 32 threads share its counters. One run each on the wide rows, on the quiet
machine, where the default gave 186 and 195:

| Flags | CPU | Wall |
|---|---|---|
| Default | 186, 195 | 8.8, 9.5 |
| No tiered compilation | 175 | 9.1 |
| The same, with the parallel collector and a lower threshold | 188 | 9.3 |
| No background compilation | 169 | 13.4 |
| Less inlining | 198 | 9.6 |
| Lower thresholds for the optimising compiler | 201 | 9.9 |
| No branch profiling | 184 | 8.9 |
| Delay profiling while the compiler's queue is long | 195 | 12.0 |
| 24 compiler threads from the start | 196 | 11.0 |

Those that saved CPU beyond the noise slowed the small job (2.9 and 6.6 s against 2.5), so none was kept.

## Wrong guesses

- On the busy machine, less inlining looked like a gain of 5 CPU seconds in 58. On the quiet one at full size it was none.
- From a profile at 0.3 of the size on the busy machine we projected 150 CPU seconds, close to the goal of 140. It was 182.
- Sharing one listing between clean and damaged shards gave a wrong answer: see [tasks-by-hash.md](tasks-by-hash.md).

## Profiles

Shares of CPU samples, from one run each of `7c98694` under async-profiler, on 32 cores that were shared with other work. `wide`,
`narrow` and `repair` had 0.4 of their size, so warm-up weighs more than in the tables above.

| Part | `wide` | `narrow` | `tiny` | After a repair |
|---|---|---|---|---|
| gzip and zstd | 34% | 26% | 12% | 1% |
| SHA-256 of the files, and page CRCs | 10% | 7% | 5% | 3% |
| The row hash (NH and AES) | 11% | 8% | 5% | 1% |
| Decoding pages and converting values | 6% | 17% | 7% | 1% |
| Uniqueness of keys | 2% | 6% | 0% | 0% |
| The JIT compilers | 14% | 10% | 16% | 61% |
| Code of any part that they have not optimised yet | 10% | 8% | 11% | 18% |
| The kernel: listing, reading and writing | 5% | 6% | 26% | 8% |
| The kernel: first touch of memory | 5% | 7% | 6% | 1% |
| Digests, manifests, the collector and the rest | 4% | 6% | 12% | 8% |

In `narrow`, no Java method has more than 4%.

## What is left

- **Wide rows: 13 CPU seconds of 159.** Decompression is 68, and no other build of the codecs was worth a change
  ([parquet-reader.md](parquet-reader.md)). We had expected a tenth from the Vector API; in a run this short it gave nothing
  ([row-hash.md](row-hash.md)). Stored profiles shortened the warm-up, but it is still the largest cost that is no guarantee's, and the
  other flags that we tried did not move it ([warm-up.md](warm-up.md)). Uniqueness is now 2%, so leaving out the fingerprints of sorted sources would
  not close the gap.
- **Narrow rows** meet the goal by 3 CPU seconds of 280, which is less than the runs differ by. Decoding is the largest part after the codecs.
- **Tiny files: 1 of 70.** A quarter of their time is the kernel's, for two listings and one read of each file
  ([tiny-files.md](tiny-files.md)).
- **A repair: 2.5 CPU seconds and 0.7 s.** Nearly all of the run is warm-up. Six compiler threads took 0.3 s off it, but cost the wide rows CPU
  ([warm-up.md](warm-up.md)), and the [launcher](launcher.md) cannot know a job's size. A cluster's workers stay warm; we did not time a repair there.
- **Not measured:** Amazon's S3, and data on a disk.
