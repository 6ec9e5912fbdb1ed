# Every offending key

## The problem

A verdict lists at most 10,000 keys, because it lies in the ledger. Repairing 100,000 missing rows therefore took eleven runs.

## The choice

`offenders --all` reuses the kept scans to find each bucket that differs, reads those buckets' rows again, and joins them in slices within a task's memory. The
report's own `KeyTable` gives each key its kind, `Judge` refuses the list unless the joined rows have the scans' digest, and `AdviceRule` judges the full totals. Only this design was built.

| Question | Chosen | Lost, and why |
|---|---|---|
| Which rows are joined? | All of each bucket that differs | Larger difference tables. They and their keys grow with the damage, and every task would hold them. The price is that 100,000 scattered keys have their whole shard joined. |
| Who writes the folder? | The client, which fetches blocks of 1 MiB through the leader | The workers, which need not share a disk with the client, and should write nowhere that a caller names. |
| Where does a misplaced source row go? | To the join of the shard that its rule gives | Naming each such key to the archive's readers, as the drill-down does. That list has a cap. |
| When is Parquet written? | In the join, as if no key were to be kept and all had plain types. A join is repeated if that proves wrong, as for decimal keys. | In a task after all joins, which we built first. It wrote and read every key once more. |
| What keeps a list's scratch? | A lease in the leader's memory | Kept results, which would put the list into the ledger. The price is that a new leader starts the list again. |

Each task names its objects by one index, so the leader holds a few hashes for each task, and nothing for a key.

## Where `_keep` says more than a report

- A key without a source row may be listed as `duplicate` or `misplaced`. It is kept whenever `extra` keys are, since "remove the key's rows and copy the source's" would lose it.
- A misplaced source row with an equal copy may be purged, and that copy is then `extra` in a later list. So the row is kept until the ledger has recorded its value of the shard column, for which there is room
  for 10,000. Recording a new value voids the capped lists that have `extra` keys, as it does in `verify`.

## Measured

Each figure is one run on eight cores of a shared machine, on generated sets in which every row is damaged. Ours had no start-up cache. DuckDB ran `EXCEPT ALL` both ways, with 32 GB.

| Offending keys | Clean `verify` | `offenders --all` | DuckDB |
|---|---|---|---|
| 100 million, narrow | 14 s, 55 CPU s | 190 s, 858 CPU s | 82 s, 535 CPU s |
| 10 million, wide | 12 s, 35 CPU s | 33 s, 120 CPU s | 36 s, 196 CPU s |

That first version took 15.5 and 3.5 times a clean run's CPU, where the goal is 2. We guessed at the filtered second read, `batch.key()`, and cache misses in `KeyTable`.
Only the last of those mattered.

## What a profile showed

| Change | Keys | CPU seconds before | After |
|---|---|---|---|
| The launcher had counted `offenders` among the short commands, which run without the optimising compiler. | 20 million | 209 | 66 |
| Records of 38 bytes in place of 79, joins in steps that fit the cache, and Parquet written in the join, timed together | 20 million | 66 | 56 to 59 |
| PLAIN pages made directly, and compressed without entropy coding, for files that are a sixteenth larger | 100 million | 169 | 145 |

Each figure is one run. The machine's load rose from 66 to 100 between the two of the second row, which hides part of that gain: the samples in `KeyTable.find` fell from 437 to 89, and
those in writing files from 384 to 57. In the third row the clean run beside it also fell, from 68 to 62 s.

| 100 million narrow keys, on eight cores | Seconds | CPU seconds |
|---|---|---|
| Clean `verify` | 10 | 62 |
| `offenders --all` | 26 | 145 |
| DuckDB 1.5, with 14 GB | 134 | 873 |

**The list is five times as fast as DuckDB, but takes 2.3 times a clean run's CPU, so that goal is still missed.** Neither of our runs had a start-up cache, which would favour the shorter one. Wide rows were not timed again.

The profile is now flat. A third is the second read itself, and a fifth is writing, hashing, reading and deleting scratch.
Joining sorted sides without scratch would save more, but only for sorted exports.

With the start-up cache, which users have, **the ratio is 2.8.** For 40 million narrow keys on eight cores, a clean run took 23 to 25 CPU seconds and the list 69 to 73, three times each.
Five more attempts gained nothing beyond the noise. Each was run once, and unchanged runs took 63 to 73 s.

| Attempt | CPU seconds |
|---|---|
| No row filter, since all buckets differ | 69 |
| Runs of 8 MB, so that their records die young | 73 |
| A young generation of 1.5 GB | 71 |
| The JVM's own thresholds for compiling | 63 |
| Its own limits on inlining | 74 |

One lookup in a map for each row, under 1% of the profile, was removed. SHA-256 of scratch takes 7 to 8%, but it also names the objects, so a CRC cannot replace it.
Each join opens the index of every run, which grows with the square of the keys, and took up to 4% here.

A record holds 64 bits of its row's keyed hash, so a list misses an altered key once in 2^64. No VERIFIED rests on a list.

With a work store in S3, a worker with a heap of 400 MB ran out of memory, because each join fetched 48 MB ahead whatever its budget. That is now held to the budget.

## When the command writes nothing

The command writes nothing and exits with 3 if a chosen shard has no verdict, if its files have changed, or if a release may cover an `extra` key. It starts again after a change of leader.
