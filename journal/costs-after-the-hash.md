# What a row costs after its hash

On narrow tables, digests, difference tables, key indexes and the check of keys took a fifth of a run: 11 of 61 CPU seconds on `whale`.
Figures are of cold processes on 4 cores of a busy host, from profiles or from races as in [large-files.md](large-files.md).

## Kept

| Change | In a profile | In a race of whole runs |
|---|---|---|
| The check of keys uses a Bloom filter, `e6e0a0c` | 3.8 to 1.45 s on `whale`; none on `readings`, whose shards are small | 58.2 to 57.2 s |
| The search of the archive's index leaps between keys and rows, `df97804` | It was 1.7 s on `audit` | 42.9 to 42.4 s, which is within the noise |
| A small job's merge is cut by shard, in fewer groups, `ce2adae` | Merging and comparing: 2.1 to 0.9 s on `wide-time`, whose scratch fell from 516 to 426 MB; the tables were reworked meanwhile too. On `readings` one task of 1.2 CPU seconds had held up every verdict. | Not raced |
| No chunk under 16 MB, where it was 4, `2671675` | Storing: 1.0 to 0.4 s on `audit`, whose scratch fell from 449 to 279 MB | A job of 82 MB, in turn: 6.1 to 6.4 s of wall time became 6.4 to 6.6 |

The check of keys had one hash table of 16 MB, with a mispredicted branch for many rows, so its cache misses did not overlap. Now
each group's fingerprints set three bits in one word of a filter. Those that find their bits set are suspects, under 1%, and only
they are sorted. That takes 5 ns a row, where it took 30. Blocks of the index had also straddled slices, and were read and checksummed
twice or more. A source that is doubled throughout now sorts all its fingerprints, which is slower than the table was.

## Not kept

| Change | Result |
|---|---|
| Digests in two loops, of which the second has no branch, and pooled work arrays for the indexes, `bb1508a` | In a loop of its own it looked a third faster on mixed shards. In five races of `audit` and `readings`, 37.4, 42.8, 42.0, 48.5 and 39.8 s became 38.0, 42.8, 41.0, 50.3 and 39.7. Removed by `a07d353`. |
| Difference tables: split the queue by stratum without a branch, and then one tight loop for each third | 17 to 19 ns a row, digests included |
| The same with the three cells inlined | No change |
| A batch of one shard skips the queue | 19.7 to 16.4 ns, which is 1.4% of `readings` |
| Wider stores and a running sum in the archive's index | 10.7 to 9.9 ns |

We guessed that the host had disabled speculative store bypass, which would make each update wait for the one before. It has not: a
bare random update takes 0.8 ns at best. These loops seem bound by their instructions, on cores that behave like hyperthreads.

## What is left on `readings`

80 million rows on each side, in 1,000 shards; 34 CPU seconds in the profile, with the JVM's caches.

| Part | Seconds |
|---|---|
| Decompressing, decoding and hashing | 7.5 |
| The compilers | 6.3 |
| Difference tables: adding, and most of storing, merging and comparing | 5.1 |
| Key indexes: encoding and storing 2.9, the check of keys 1.3, searching 0.6 | 4.8 |
| The leader and its log, about 3 ms a shard | 3.1 |
| Digests | 1.0 |

The profiler undercounts the collector. By the kernel's count it took 1.0 to 3.6 s with a young generation of 96 MB, which a scan's
tables outlive, and 0.3 s with 512 MB.

On `tiny`, system calls take 5.5 s: five for each file that is read, and five for each folder in each of two listings. We found none
that could go without weakening the check of a file's version.

## Scratch

**The goal of 10 bytes a row is missed on these small jobs.** Key indexes take 8.5 to 10.5 bytes a source row. The rest is mostly
difference tables of full size, which cost up to 16 bytes a row until a shard has some thousands of rows in one chunk.

| Workload at 0.4 of full size | Bytes a row in 0.4.0 | Now |
|---|---|---|
| `wide-time` | 13.8 | 22 |
| `readings` | 9.6 | 16 |
| `audit` | 24 | 17 |
| `tiny` | 44 | 60 |

With chunks of 4 GB, a table is about 1.5 bytes a row, by estimate.

## Difference tables on wide rows

On `wide`, adding a row to its table took about 28 ns in a profile, but 7 to 10 ns in a loop of its own. Decoding the pages between two calls evicts the cells, so each row missed the cache.

| Three cold processes at once, on 19 million rows | The tables' share of the profile |
|---|---|
| Before | 1.8% |
| Each stratum is first read in order | 1.4% |
| **The same, after the rows are split by stratum without a branch** | 1.2% |

The whole runs differed by less than the noise. The key indexes (1.5%) and digests (0.9%) have no method above 0.5%, and were left alone.

Two loops over files were shortened from profiles alone, and not timed again. Looking for an export's table in each path was 8% of a `certificate`, and comparing paths in both orders was 3% of a repair.
