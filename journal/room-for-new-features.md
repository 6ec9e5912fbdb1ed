# Room in the manual for new features

## The problem

The manual may have 25,000 words, by `wc -w docs/*.md`. The features of 0.9.0 had taken it to 26,970, since each came with its own passage, often in the words of its code. The aim was 24,300, to leave some room.

## Options

| Option | Outcome |
|---|---|
| Tighten sentences where they stand | Tried on 17 pages, for about 15 words a page. Several of those sentences became vague, and were put back. [It had failed before](a-manual-by-task.md). |
| Turn tables into lists | Not done. `wc` counts each bar of a table as a word, which makes about 1,500 of them, but no reader would have less to read. |
| Move the architecture and the formats out of `docs/` | Not done, since that also saves only on paper. The commands of a fault run did go to `CONTRIBUTING.md`, beside those of the other tests. |
| **Say each thing on one page, and move the exact cases that a message gives** | Chosen. It gave most of the saving. |

The manual came to about 24,750 words, so the limit is met and the aim was missed. What is left is mostly formats, limits, steps, and blocks that tests run.

## What moved, and why

| From | What | To | Why |
|---|---|---|---|
| Guarantees | Slow cases and old releases | [Known issues](../README.md#known-issues) | Most stood on both pages. |
| Guarantees | Four undetectable cases that lose no row | [What nothing can tell](what-nothing-can-tell.md#cases-that-lose-no-row) | They have no precaution, and two also stand on their own topic's page. |
| Tables | The 17 refusals of a table's file | [What engines read](what-engines-read.md#every-case) | Each refusal names its engine and cure. The manual keeps their four kinds. |
| Parquet | The eight warnings, and the writers whose files are refused | [Ordinary files](ordinary-files.md#every-warning), [reading back](reading-back.md#writers-whose-files-are-refused) | A warning gives its own cure, and the writers' faults age with their versions. |
| Parquet | The reasons behind four writers' quirks | [What a footer says](writers-meanings.md#four-writers-in-full) | The manual keeps what to do. |
| Databases | How a silent connection is probed | [The guards](database-guards.md#silent-connections-in-full) | It needs no operator. |
| Fault runs | Eight of ten costs | [What each fault costs](cost-of-faults.md#each-cost-as-last-measured) | Only a restart and a fail-over bear on planning. |
| Sizing | The estimate's five steps | [Twenty billion rows](twenty-billion-rows.md#the-estimate-step-by-step) | One step takes nine tenths of the time. |
| Erasing | Erasures by 0.7.0 | The upgrade steps of 0.8.0, and the known issues | Both had the cure already. |

**The price** is that those lists now lie where nothing has to keep them current. The code is their reference, and a user sees one of them only when `plan` or `verify` meets the case.

"Checkpoint" had come to mean a ledger's summary, a Delta table's file and a scan's saved progress, and "catalog" both Iceberg's and the kept scans. The manual now uses neither word for scans.

## Passages that were shortened or removed

They held in 0.9.0, and are not kept up to date.

- [erasing.md](../docs/erasing.md): Version 0.7.0 could free more rows than were named. Where its records do not rule that out, the shard's audit is REFUSED as `unaccounted`, and the gate treats the shard as one with an accepted loss. Put back any row that should not have gone, and run `erase --gone --shards SET`.
- [erasing.md](../docs/erasing.md): If jobs read a selected column of the same files differently, only the rows in their ranges are counted.
- [erasing.md](../docs/erasing.md): After `erase --gone`, if the shard has also had other erasures, or has late rows that are not released, it needs `--waive` even after the rows are restored.
- [erasing.md](../docs/erasing.md): `erase` also refuses with `jobs-needed` for a job that reads a selected column as another type, or does not compare one that your job has under `units`, `nulls`, `defaults` or `optional`. Name it only if its files store that column as yours do.
- [auditing.md](../docs/auditing.md): If a source's manifest is lost, a local copy that is older than the verdict cannot be told from that source under another name, and is refused. Audit it with a bundle, or make a new copy.
- [stores.md](../docs/stores.md): A gateway shows the local files' own times, so a shard is still refused if most copies have the times of source files, also of those that another job has cleared for deletion. If they really are copies, write them anew, or `touch` the local files before their release.
- [tables.md](../docs/tables.md): Engines also believe Delta's `_last_checkpoint`, so one that contradicts the log is refused as `table-damaged`. If the log is whole, delete that file.
- [proof.md](../docs/proof.md): When a shard is VERIFIED anew and the owed rows are found among its rows, the new digest can stand in for the old one. That is why an archive may take later rows and then be compacted. An erasure likewise adds a digest from which the erased rows are subtracted.
- [stores.md](../docs/stores.md): A request that stays silent for a second, and thrice as long as usual, is sent again beside the first, unless the store is overloaded. On Amazon, a lifecycle rule without tags that acts only from `archive.keptUntil` on needs no request for each file.
- [replication.md](../docs/replication.md): For any answer that permits no deletion, a leader must have read the work store or heard from every node within the last six seconds, and a recovery waits that long before it serves.
- [api.md](../docs/api.md): With `Shardproof-Leader-Only`, a node that knows no leader waits up to half a second for one. `check` and `release` split their shards among several requests if the certificates need it.
