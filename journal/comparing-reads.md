# A second read is compared, and not hashed

**Problem.** 0.6.0 confirmed a read by taking the file's SHA-256 again. A large local file took it five times: twice whole, and three times by blocks.

A *race* runs builds at once on the same 8 cores of a busy Zen 5 VM, as cold processes on 2 to 4 GB of the benchmark's tables in memory. Each ratio is one race,
in CPU time, and every answer was checked. Equal builds differ by about 3%.

## Each change by itself

| Change | CPU time after it | Kept |
|---|---|---|
| Compare the second read with the first | `wide` 0.97, 0.96; `nested` 0.91, 0.94; `columns` 0.97, 0.89; `blobs` 0.91, 0.84; `pages` 0.81, 0.84 | Yes |
| Make that read with `O_DIRECT` | `blobs` on a disk, in turn: 15.8 and 17.4 s became 15.0 and 16.3. Wall time was no better: 5.3 and 5.9 s became 6.2 and 5.9. | Yes, from 128 KiB |
| A plain loop for each type in the search for exact bounds | `columns` 0.87, 0.98. The search was 9% of its profile. | Yes |
| Chunks of at least 128 MB | `wide` 0.97, 0.98; `columns` 1.00, 0.94 | No: the gain is near the noise, `wide` took a third more memory, and a job of under 1 GB would leave cores idle. |
| Try the vector kernels at the first byte | `pages` 0.97, 0.95 | No: every tiny job would pay for the trial. A worker that knew the job's size could have both. |
| BLAKE3 | See [file-hash.md](file-hash.md). | No |

With `-XX:UseAVX=2`, the kept changes together gave 0.83 twice on `pages`, and 0.81 and 0.83 on `columns`.

A file that is held in memory or copied to disk is compared byte for byte, and an object as it arrives, so no second buffer is needed. A large local file
is held nowhere. Its later reads are held to 128 bits of XXH3 for each block, under a new seed. That is no cryptographic hash, but it only has to notice accidents:
a store that forges could give the same bytes twice.

**A wrong turn.** The first version threw both reads away when they differed, so one bad read cost four. A test that counts reads noticed it. The later read now
takes the earlier one's place in memory. A large file still needs a new pair, so bad reads in both pairs refuse it.

## Against 0.6.0

Three runs each in turn, on 8 cores of a VM that ran two other such series on its other cores, at a quarter of full size. The host was busy at first and
grew quiet, which favours the new code's last run: DuckDB took up to a quarter less in it too.

| CPU seconds | 0.6.0 | Now |
|---|---|---|
| `wide` | 63.9, 62.6, 62.5 | 57.1, 56.0, 47.1 |
| `nested` | 45.3, 44.9, 44.8 | 43.1, 43.3, 36.1 |
| `columns` | 41.2, 42.3, 39.0 | 34.3, 34.0, 31.7 |
| `pages` | 33.2, 32.2, 29.4 | 27.6, 25.6, 25.7 |
| `blobs` | 18.6, 18.2, 18.4 | 17.1, 16.2, 14.0 |
| `messages`, which was never profiled | 43.3, 43.0, 42.4 | 42.7, 40.0, 36.1 |
| A worker's second job of `wide`, local | 41.3, 36.3, 37.2 | 39.4, 33.1, 33.9 |
| The same over TLS, with checksums | 50.2, 46.0, 45.4 | 46.2, 44.3, 44.3 |
| Its third job over TLS; the first round was cut short | 40.8, 38.9 | 40.5, 40.2 |
| `--help`, in wall seconds | 0.78, 0.75, 0.58 | 0.68, 0.70, 0.56 |

**The main job gained nothing,** since a store's checksum already spared it the second read. Its goal of 1.25 times is missed, and was not attempted.
The [figures at full size](../docs/performance.md) were taken later, without 0.6.0 beside them.

## What is left

Cold profiles after the first change, in CPU seconds:

| | All | Compilers | Codecs | SHA-256 | Reading | Other |
|---|---|---|---|---|---|---|
| `wide` | 36.4 | 4.3 | 11.8 | 2.1 | 2.2 | Difference tables 0.9 |
| `nested` | 30.2 | 4.1 | 5.5 | 1.7 | 0.9 | `Scatter` 1.6 |
| `pages` | 19.2 | 3.4 | 4.0, half of it before the vector decoder is chosen | 2.2 | 1.3 | First touches of memory 1.7; XXH3 0.7 |
| `blobs` | 12.4 | 3.2 | 0.3 | 1.8 | 1.0 | First touches 0.5 |

## The last figures at full size

These are of 0.5.0, which read each file once. Its warm worker verified 317,000 rows a core-second over TLS, and was 87% busy.

Each figure is the median CPU seconds of three whole processes, run in turn with the peers. Each workload had an AMD EPYC VM of 8 cores with AVX-512,
and its data and state in memory. The hosts had other tenants, so compare figures only within a row. The *floor* is a program that only reads,
checksums and decompresses the files; it ran a quarter of an hour earlier. The *lead* is the fastest peer's time over shardproof's, so under 1
shardproof is behind.

| Workload | GB | shardproof (range) | DuckDB 1.5 | Polars 1.44 | ClickHouse 26.7 | Floor | Lead | In wall time | Peak GB | Read / stored | Scratch bytes a row |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `wide` | 19.5 | 153 (136–169) | 235 | 302 | 204 | 96 | **1.34** | 1.33 | 1.2 | 1.00 | 19 |
| `wide-time` | 19.6 | 133 (127–143) | 254 | 343 | 234 | 78 | **1.76** | 1.76 | 1.2 | 1.01 | 20 |
| `wide-48` | 19.6 | 160 (148–162) | 258 | 338 | 228 | 77 | **1.42** | 1.50 | 1.2 | 1.12 | 20 |
| `wide-clusters` | 19.5 | 183 (178–186) | 252 | 316 | 243 | 88 | **1.33** | 1.22 | 2.4 | 1.16 | 19 |
| `wide-clean` | 19.6 | 156 (155–159) | 259 |  | 224 | 96 | **1.44** | 1.39 | 0.9 | 1.00 | 20 |
| `wide-by-day` | 19.6 | 180 (171–186) | 282 |  | 261 | 96 | **1.45** | 1.46 | 2.0 | 1.00 | 30 |
| `whale` | 10.1 | 135 (133–142) | 342 |  | 596 | 42 | **2.54** | 2.63 | 2.9 | 1.00 | 11 |
| `tiny` | 4.1 | 85 (85–100) | 282 | 249 | 225 | 23 | **2.64** | 2.56 | 2.9 | 1.00 | 49 |
| `invoices` | 9.7 | 108 (104–112) | 161 | 204 | 156 | 39 | **1.45** | 1.34 | 2.0 | 1.10 | 14 |
| `readings` | 2.5 | 103 (93–107) | 171 | 172 | 281 | 13 | **1.66** | 1.31 | 3.0 | 1.08 | 14 |
| `audit` | 2.7 | 88 (72–95) |  |  | 102 | 26 | **1.17** | 1.09 | 2.1 | 1.10 | 17 |
| `nested` | 8.9 | 118 (58–119) | 115 | 155 | 104 | 42 | **0.88** | 0.88 | 1.5 | 1.02 | 15 |
| `columns` | 10.0 | 95 (75–100) | 74 | 124 | 80 | 29 | **0.78** | 0.68 | 4.1 | 1.03 | 15 |
| `pages` | 11.1 | 76 (72–78) | 45 | 56 | 34 | 42 | **0.44** | 0.55 | 3.6 | 1.10 | 26 |
| `blobs` | 10.1 | 39 (37–39) | 13 | 20 | 17 | 18 | **0.33** | 0.29 | 2.9 | 1.00 | 29 |
| `small` | 0.0 | 6.3 (6.2–6.4) | 1.3 | 2.0 | 2.6 | 2.7 | **0.21** | 0.12 | 0.2 | 1.05 | 222 |
| `messages` | 9.7 | 94 (93–96) | 81 | 97 | 95 | 31 | **0.86** | 0.85 | 3.2 | 1.14 | 14 |
| `payments` | 9.4 | 84 (74–95) | 77 | 99 | 80 | 32 | **0.92** | 0.84 | 2.0 | 1.04 | 17 |

Polars was not run on two `wide` workloads, and failed on `whale` and `audit`. DuckDB listed six sound keys on `audit`, so its time does not count
there; it was the fastest peer on a smaller `audit`, so that lead is uncertain. ClickHouse ran on `whale` with the floor.

## Where nothing was gained

`generate --rows 30000000 --workspaces 30000 --shards 150 --seed 2 --damage none` was verified from memory with `--state`, on 32 AMD EPYC cores. 0.6.0 and the code with all of these changes ran in turn, five times each.
0.6.0 took 6.8, 6.6, 7.0, 7.1 and 6.9 s, and the new code 6.9, 6.9, 7.1, 7.0 and 6.9 s. Their CPU times were within 2%. We have not profiled it.
