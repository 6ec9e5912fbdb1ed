# Reading once

Since 0.6.0, [every scanned byte is confirmed](confirmed-reads.md), which replaces the confirming reads described here.

## The problem

A source in the order of time has rows of every bucket in every file, so one bad row had the shard's whole source read again. 0.3.0 read 1.64
times the stored bytes for 312 bad rows among 48 million, and 2.09 times for clusters.

## The design

Each scan keeps a difference table for each shard, and an index of its keys by row group. The tables name the bad keys, the indexes name their
row groups, and a join of those real rows gives the offenders. An attempt ends the search if it passes the cap, or if its rows make up the whole
difference of the digests. Attempts do not build on each other, which wastes a little in rare cases and leaves nothing to be counted twice.

## Figures

Every answer was checked. The files are pyarrow's, from `scripts/benchmark`, with 150 shards.

48 million wide rows on a quiet 32-core VM, three runs each in turn, 0.3.0 against `d5fc74f`. That commit also has this release's other changes,
such as the read-back checks.

| Workload | Times read | CPU seconds | Scratch bytes a row |
|---|---|---|---|
| `wide-clean` | 1.00 → 1.00 | 157–159 → 187–204 | 10.5 → 13.3 |
| `wide-time`, 1 to 3 bad rows a shard | 1.64 → 1.04 | 236–241 → 190–201 | 22.4 → 13.3–15.2 |
| `wide-clusters`, one file a shard | 2.09 → 1.88 | 396–472 → 294–299 | 158 → 23–25 |

Smaller data on a busy machine, one run each, so only the bytes are firm:

| Workload | Times read | CPU seconds | Scratch bytes a row |
|---|---|---|---|
| `whale`, 16 million rows, 6 bad | 1.80 → 1.05 | 53 → 33 | 41 → 10.8 |
| `wide-48`, 4.8 million rows | 2.08 → 1.88 | 62 → 56 | 142 → 21 |
| `wide-by-day`, 9.6 million rows, 12 bad in 4,760 files | 1.67 → 1.01 | 82 → 47 | 44 → 26 |
| Every row differs, 14.4 million rows (two runs) | 2.02 | 1.72 and 1.78 times a clean run | 19 |
| One key 30 million times | 2.00 | 52, in 19 s | 8.3 |
| 2 million rows in 10,000 shards | | 178 → 86; 14.9 GB → 1.0 GB resident, against 0.5 for 150 shards | |

**Missed.**

- *A clean run's CPU.* It is 19% above 0.3.0 on 32 cores, and about equal on 8 (63 to 65 seconds against 62 to 67, on 14.4 million rows). In a
  profile, tables, indexes and digests took about 1.7 of 30 seconds where fingerprints and digests had taken 1.2, so about 2% is theirs. The
  rest was not traced.
- *Scratch of small jobs.* The indexes take 9.4 bytes a row with row groups of 10,000 rows, and even the smallest tables add 2 to 3 where a chunk has a
  few thousand rows of each of 150 shards. With tables sized by the shard's bytes, 14 million rows still take 13.6. A cluster run of 2
  billion rows took 10.4, before the source's index lost 0.7.
- *Clusters: 1.57 times a clean run's CPU, not 1.3.* Each shard's source there is one row group, which must be fetched whole, once to find the cluster
  and once for the join. Taking the join's rows in the first of those reads was rejected: without the index's search, a 44-bit collision could
  list a sound archive row as `extra`.

## Finding a bad row's archive files

Both ways were built. `49b8609` keeps no index of the archive: it fetches each file that touches an unequal bucket, and decodes only its key columns
unless a key matches.

| | Index of keys | Key columns |
|---|---|---|
| `wide-time`, 4.8 million rows: times read; CPU seconds; scratch | 1.24; 31–34; 14.0 | 1.41; 35–36; 11.7 |
| `whale`, 16 million rows | 1.05; 28–29; 9.7 | 1.27; 27–31; 7.5 |
| `wide-by-day`, 9.6 million rows | 1.01; 47; 26.0 | 1.49; 55; 22.8 |

That build fetches whole files. Ranged reads of the key columns were not built: by the files' footers they are 3% of the wide archive and 17% of the
narrow one, so they would cut the bytes but take two or more requests for each row group. With 1,000 bad rows a shard nearly every file touches an unequal
bucket, which would be 40 million requests at the target against 1.2 million. The index stays, for 2.3 bytes a row.

## When the table does not clear

| Tried | Result |
|---|---|
| Join the unequal buckets, as before | `audit` (4 million rows, clusters): 2.54 times read, 99 scratch bytes a row. In `readings`, joins and second reads were 42% of the CPU. |
| Strata of a half, a quarter, and so on, which yield a sample | Enough where chunks are gigabytes. A sample of 1,000 from a cluster of 3,000 is a third of all rows, so no table that small chunks can afford gives it. |
| Widen the sample to the source rows between its keys, and build full tables in a second read if that fails | `audit`: 1.67 times read, 16.5 bytes a row. `readings`: 1.64 and 12.0. The two were not measured apart. |

A table folds by halves, so a sum is as small as its smallest part, and one early scan with small tables limits the whole job. That is why scans
that start during a long listing guess the job's size generously, and why a small stratum stores its rows and no cells.

## Wrong guesses

- *64 bits of fingerprint are enough, now that a false repeat is cheap.* The reads are cheap, but five repeats a shard would have put a search of both
  indexes after the last scan of every clean run. More bits cost a byte a row. The repeats are now settled on the source alone, during the archive's scan.
- *Reading the indexes again is free.* It is 3% of the input, but in a cluster run with ten bad rows a shard it took 27 of 327 seconds, through a slow work
  store. For few keys only the needed parts of the source's index are fetched now. With 1,000 a shard, all of it is still read.
- *A search for clusters is a short step.* In a cluster run of 200 billion rows (1.031 times read, 9.3 scratch bytes a row), one shard of 150 failed to
  decode, and the drill-down began with 55 s in which 15 GB of scratch moved and no task ended. That fits the one task which reads that shard's whole index while
  all shards wait, though it was not confirmed. A table that names nearly all its keys now starts no search. A real search of a huge shard is still one task.
- *A misplaced row should list the file of its archive copy.* The oracle objected. That copy lies where it should, and a repair script could delete it.

## The control plane

`scripts/control-plane-load`, on one prefix and 8 cores of a machine whose load was 60 to 100. [0.3.0's figures](control-plane-0.3.0.md) are on 16 prefixes,
where 150 damaged shards took 1,079 s and a change of leader.

| Run | Last scan | Last verdict | Times read | Elections |
|---|---|---|---|---|
| 1,000 bad rows in every shard | 247 s | 527 s | 1.016 | None |
| Clean, first run | 303 s | 422 s | 1.002 | One, at 73 s, not explained |
| Clean, second run | 253 s | 383 s | 1.000 | None |

The goal of 1.2 times a clean run's time is missed, at 1.38. The drill-down took 165 s, and its 1.8 million requests alone bind it on one prefix; those of the
joins are not sped up by the model, while the scans are sixfold. The 87 to 103 s of comparing are 760,000 requests, likewise at their real speed.
