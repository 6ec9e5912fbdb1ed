# Naming bad keys at little cost

## The problem

After [reading once](reading-once.md), a damaged job still read 1.2 to 2.35 times its bytes, and the second read was a third to a half of some
runs. A profile of `pages`, and the counters of `audit` and `readings`, showed three causes.

1. A second read fetched whole row groups or files, and decompressed the pages of every column in any batch of 1,024 rows with a wanted one.
2. It hashed every wanted row, though three kinds of offender in four need only their key.
3. Small tables named only a sample of a cluster. A search of the source then widened it, which cannot find `extra` rows, since those are not
   in the source. It failed for 24 of the 50 damaged shards of `readings`, and `audit` needed three rounds, 2 new tables and 32 joins for 16 shards.

## What each change gained

Times the stored bytes read, one run each. The bytes vary a little with the hash key.

| Change | `pages` | `audit` | `readings` | `invoices` | `wide-48` |
|---|---|---|---|---|---|
| 0.4.0 | 2.35 | 2.08 | 1.44 | 1.42 | 1.75 |
| Blocks on demand, under a reader that skips pages (`f46811e`) | 1.51 | 2.09 | 1.41 | | |
| Full tables, no search (`3f13753`) | | 1.07 | 1.17 | | |
| Keys without content, and a sample that prefers them (`5cd0bd1`) | 1.16 | | | 1.21 | 1.25 |
| Stopping at a row group's last wanted row (`8376eed`) | 1.16 | 1.04 | | 1.16 | |

## Against 0.4.0

`scripts/benchmark --scale 0.4 --repeats 2`, in turn, on 4 cores of a machine with a load of 60 to 100, at `0e78155` or a few commits later. Every answer was
checked. **The CPU times include all other work on speed up to that commit.** The last column is the share of a profile in second reads and joins, at an earlier
commit, without the native decompression and the compiling that they cause.

| Workload | Times read | CPU seconds | Scratch bytes a row | Share |
|---|---|---|---|---|
| `pages` | 2.35 → 1.17 | 41.7 → 25.7 | 46.5 → 31.8 | 9% |
| `audit` | 2.08 → 1.04 | 57.4 → 30.5 | 24.2 → 16.9 | 5% |
| `wide-48` | 1.82 → 1.24 | 89.3 → 71.7 | 14.3 → 22.3 | 5% |
| `readings` | 1.43 → 1.12 | 52.4 → 40.1 | 9.6 → 16.0 | 6% |
| `invoices` | 1.42 → 1.16 | 48.9 → 37.6 | 9.5 → 15.5 | 4% |
| `columns` | 1.22 → 1.08 | 45.1 → 33.7 | 9.8 → 15.9 | |
| `nested` | 1.19 → 1.05 | 43.5 → 37.0 | 9.4 → 15.7 | 2% |

DuckDB took 95.8 s on `wide-48` (87.7 and 103.9), so the lead there is 1.34, and between 1.2 and 1.45. A later defence reads all key columns of a shard whose
list is cut short. With it `audit` reads 1.12 times, `readings` 1.13 and `pages` 1.16.

**Missed.**

- *1.05 times read.* Only `nested` reaches it. The key columns are 37% of `invoices` and about 60% of `readings`, and a wanted key costs those of its row
  group up to its row. The indexes would have to keep a row's place in its group.
- *Clusters within 1.3 times a clean run's CPU.* `wide-clusters` took 35.1 s against 24.0 for `wide-clean`, or 1.46 times, at a tenth of their size (three runs each).
  It lists 150,000 keys for 4.7 million rows. In a profile the 12 s more were second reads 3.0, compiling 2.9, joins 2.2 (half of it to pack the lists as JSON),
  and unpacking and printing them 1.2. Those costs follow the cap and not the rows, but the full size was not run.

## What proves the bytes

| Option | Why not, or why |
|---|---|
| A CRC for each column chunk | A chunk of `pages` has 200 MB, of which a second read needs a few pages. |
| A CRC for each page | The scan would have to hand out every page's place, and the reader would have to jump without headers. |
| No checksum: the digests confirm the rows found | They confirm only a complete list, and never that a key is absent. |
| **A CRC-32C for each 16 KB** | It knows nothing of Parquet. The reader asks for bytes, and gets checked ones. It takes 0.024% of the input in scratch. |

The first three were not built. The same blocks now serve the first read of a large local file, and the check of the columns that place a row.

Locally a request is as small as a block. On S3 a file of up to 8 MB is still fetched whole and ahead, since two requests in turn take longer than
its bytes. In a larger one requests start at 1 MB and grow with what has been read. With 30 ms a request over TLS, the drill-down of `pages` took 2.5 s
against 9.3, and the job read 1.29 times its bytes against 2.36 (one run each). **So small files on S3 gain only the CPU, not the bytes.**

## Keys without content

A row's weight was its hash's low word made odd. It is now twice that word plus one, so the sum of any rows' weights follows from their digest. Three
things come of it.

- A key of odd weight has more rows on one side. It offends whatever they hold, and the number of its rows on each side gives its kind.
- A table is up to date exactly if its total is that of the digests, so a stale one is known before anything is read. Its keys are all read with content.
- A list is complete if the hashed rows, and the weights of the others, make up the digests' difference. That holds 63 bits and the count, where a
  list with all its content holds 128. No VERIFIED rests on it, since equal digests leave no such key.

A sound or altered key can share its 44 bits with a missing one. It then lies once on each side without content, and is counted as undecided, which
sends the shard on to its buckets. At the target that would befall half of all shards with 1,000 bad rows. So a complete list is read without content
only if its keys times the shard's rows are under 2^36. Larger shards lose little, since their bad row groups are few among many.

A sample for the cap takes keys of odd weight first, and 8 of even weight if there are any. A shard with only altered rows has no such choice, and that
is what `pages` still reads: DuckDB writes a column chunk as one page, and a cluster in time touches a file of each tenant.

## Full tables or a search

The search is in `0bdfc5e`, and `3f13753` removes it. Both ran with blocks on demand, once each, on 4 cores of a busy machine.

| | Small tables and a search | Full tables |
|---|---|---|
| `audit`: times read; scratch bytes a row | 2.09; 24 | 1.07; 28 |
| `readings`: the same | 1.41; 9.6 | 1.17; 16 |
| `readings`, profiled CPU seconds: second reads | 10.8 | 2.8 |
| The same: storing, merging and comparing summaries | 0.7 | 2.3 |

**The price is paid by clean runs too.** In a small job a chunk has about a thousand rows of each shard, and a table then stores them as they are, at
16 bytes. `wide-time` went from 13.8 to 27 scratch bytes a row, and by profile about 2 of 68 CPU seconds. Larger least chunks and fewer merges have since
cut that. At the target the tables were full already. A scan's tables are held to 32 MB or a byte a row, so a job of terabytes with a thousand mixed shards
still gets folded ones, and a cluster there now costs a read by bucket where the search might have found it.

Considered and not built:

- *Searching the archive too.* A cluster in time is a short run in each tenant's folder, and a sample of 50 keys finds few of the runs.
- *New tables from key columns alone.* We put it at 20 ns for each row of the job, about what full tables cost, with two more rounds and no help for altered rows.
- *Merging tables only when a shard differs.* It would save a clean run about 1 of 40 seconds, and cost a damaged one a round.

## Tables that fail by chance

Of 20,000 tables with 1,000 altered keys, 51 failed to decode, and now 27. One cause was a weight with more than 20 trailing zeros, which hides the key's top
bits; up to four are now guessed and checked against the cell. The rest are two keys that share all three cells. Those would have failed again in the tables
of the second read, and a quarter of the shard would have been joined. Those tables now reverse the keys' bits. A failure still costs one more read of the
shard's unequal buckets.

## Requests

A join opened each input, read its block, opened it again and read its paths. It now fetches a run of up to 32 KB whole, and a search that needs all of an
index does the same. In `scripts/control-plane-load --damaged 150 --checks 1 --readers 5`, the drill-down's requests fell from 1.8 million to 0.98, and the
time from the last scan to the last verdict from 280 s to 198. These requests are the model's, whose counts were changed with the code. The run was on 4 cores
of a machine with a load of 60 to 160, and took 534 s in all.

A clean run on the same cores took 522 s, and 133 from its last scan to its last verdict, so the damage cost 65 s. The totals do not compare, since the clean run's
listing took 58 s longer. From the end of the listing the ratio is 1.21; with the same listing it would be 1.12 to 1.14. The goal of 1.2 is thus about met, by one run of each.
The model still charges a whole file for each bad row, and does not count requests to the input, of which a large file now takes several.

Settling chance repeats of fingerprints makes 1.3 million requests in every run, more than the drill-down now does. The uniqueness check has seen those rows' places, and could hand them on.

## Wrong guesses

- *The fetch is the cost.* Reading and checksumming again took 0.2 s a gigabyte. Decompressing, and the copy of a large file to disk, took far more.
- *One list for the rare strata will halve the tables' time.* In a loop of its own, adding a row went from 15 to 17 ns to 14 to 18 on a busy machine, and 10 to 12 on a
  quieter one, where the old code was not run. Storing got cheaper for the smallest tables, and merging dearer. Five other inner loops (flat arrays, no branch, indexes
  computed ahead, loads before stores, a pass for each third) were no faster than the plain one, at 3 to 4 ns. The list stays because it is simpler.
- *The early stop will halve every key scan.* It does little for clusters and for files with several bad rows, whose last wanted row comes late.
