# Trying the testers' own fixes

**Problem.** Six late fixes of 0.9.0 were written by the testers who had found the bugs, so nobody else had tried them. A further tester (a model) read each for a fault that it might have bred, and ran the real programs.
Each trial ran once, on four cores of a busy machine.

| Subject | Trial | Outcome |
|---|---|---|
| [The sums of a top-up](bugs/top-up-trusts-unchecked-numbers.md), on tables | Spark wrote Iceberg tables of versions 2 and 3 with merge-on-read deletes, and a Delta table with deletion vectors. Each went through nine verdicts and an audit: late rows that were only among the deleted ones, or had their keys, surplus rows, a released key again, a replaced and a deleted released row, and a compaction. | No wrong pass. One sound case was refused, as below. |
| [The first fetch under SIGTERM](bugs/leaving-workers-pass-a-scan-round.md), on tables | An Iceberg and a Delta table of 3 million rows each, with deleted rows. Forty workers got SIGTERM within 0.4 s of opening a data file, and two steady ones then finished. | All forty exited with 0. The runs advanced slowly meanwhile, and both ended VERIFIED with exact counts. |
| [Misplaced rows](bugs/misplaced-row-voids-a-list.md) | Three shards were verified one by one, with two misplaced tenants. | The list stood, but [its advice named one tenant](bugs/advice-names-one-misplaced-value.md). |
| [Erasures of headerless CSV](bugs/erasure-selects-another-field-of-headerless-csv.md) | Two jobs gave a folder's value different names. | [An audit passed a loss](bugs/erasure-takes-a-field-for-a-folder.md). |
| [A gate that gives up](bugs/given-up-gates-keep-threads.md) | Four gates and six erasures were killed while no worker ran. | The gates' 8 threads went. The erasures' 7 became 2, with [a further fix](bugs/given-up-erasures-keep-threads.md). Reading found that [a forgotten job kept some too](bugs/forgotten-job-strands-a-listing.md). |
| [Electing a leaving node](bugs/leaver-with-best-log-silences-cluster.md) | During the removal of one of four nodes, two others were paused and the leader was killed. | The change was undone and then done, 4 s after its start, and an audit passed. The trial does not show that the leaving node held the entry alone. |

## Two refusals of sound cases

Neither loses a row, and neither came from these fixes.

- An export without rows, in a file of its own, was no top-up. A shard that had no late rows was refused until that file was moved away, as in 0.8.0. [That is mended](bugs/empty-export-is-no-top-up.md).
- If two jobs with headerless CSV give a folder's value different names, an erasure by that value can be refused as `released-rows-differ`, since the other job cannot find the column.
  That is a known issue. An erasure of the same rows by their key passes.

## Trying the fixes of this trial

Yet another tester (a model) read the fixes above, and the one for migrations. Each trial ran once, on tiny CSV files.

| Subject | Trial | Outcome |
|---|---|---|
| [Lists in a migration](bugs/migration-takes-other-tables-list.md) | One erasure named two tables. One then got a late row with a key that only the other had listed, and was migrated. | The counts were right. Audits failed without that row, and passed once the erasure was carried out. |
| [A folder's value](bugs/erasure-takes-a-field-for-a-folder.md) | Both answers to `jobs-needed` were tried. | With both jobs named, [an audit still passed a loss](bugs/named-jobs-select-different-rows.md). |
| [Misplaced tenants](bugs/advice-names-one-misplaced-value.md) | Two tenants lay in two wrong folders. | The advice covered both. |
| [Erasures that are given up](bugs/given-up-erasures-keep-threads.md) | The only worker was paused, three erasures were killed, and a fourth waited among them. | Only the fourth was recorded, and the next run was not held up. Threads were not counted. |
| [A forgotten job's command](bugs/forgotten-job-strands-a-listing.md) | It was only read, and its test was run. | No fault was found. |

## Trying the last two fixes

A further tester (a model) ran the real program once for each trial, on tiny Parquet files.

| Subject | Trial | Outcome |
|---|---|---|
| [An export without rows](bugs/empty-export-is-no-top-up.md) | The archive had lost a row, had an altered one, or had lost a file before a second such export. | Each was refused. The repaired archive passed. |
| The same, during an erasure | The erasure was half done, with and without another loss. After it had closed, an erased row came back. | Only the sound archives passed, and a later audit found a loss. |
| The same, after a wipe of the work store | The wipe came before the first such export, or between two. A released file was also emptied. | No loss passed. A sound first export was refused, as the fix says, and the known issues now say so too. A sound second one passed. |
| A restored job's archive at the gate's own pin | It was only read, and its test was run. | No fault was found. The pin only says where the workers must find the folder, and the proof there comes on top of the one at the old home. |
