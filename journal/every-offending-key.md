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
| When is Parquet written? | In a task after all joins | In the join. The advice needs the totals, and one schema needs the widest value of all keys. |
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

**Both goals are missed on narrow rows, and the one for CPU on wide rows too.** The list takes 15.5 and 3.5 times a clean run's CPU, where the goal is 2. Nothing has been profiled.
Our guesses are the filtered second read, `batch.key()`, and cache misses in `KeyTable`.
