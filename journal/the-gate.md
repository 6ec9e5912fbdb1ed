# The gate

0.6.0 asked of each source whether it *might be* an earlier archive, and answered with 1,500 lines of likenesses: shared bytes, most of the columns, the depth of folders, batches named `1` to `99`,
Spark's file names. Each guess had been added for one lost column or one needless refusal, and the README still listed six ways to lose a column and five needless refusals. Where a guess could not decide,
the operator put a hashed word into `source.snapshot`, which voided the verdict and left no record of who had said so.

The gate now assumes that any source may be an earlier archive, and asks of each open obligation whether the deletion could harm it. [The manual](../docs/custody.md#last-copies) has the rule.

## Which facts are gathered, and when

| Fact | Costs | Needed only if |
|---|---|---|
| The job compares each owed column | Nothing | Always. It settles a job's own earlier waves, and monthly jobs of one table. |
| The source overlaps a home | One task for each export | Some obligation is left |
| RDS's status files name the source | Two short listings for each export's root | The same |
| The source's folders | Its manifest's pages | A source that leaves nothing out would be excused |
| The source's footers | One or two requests a file | The folders left that possible |
| A proof at the home | One listing of that archive, and a read if its files changed | Nothing else excused it |

`OrdinaryFlowsTest` counts the listings of the first table's archive during the thirtieth table's `certificate` and `release`:

| Each export | Listings of another archive, per gate |
|---|---|
| Has only compared columns, in folders that its pattern spells out | 0 |
| Is an RDS export with an uncompared column, and its status files | 0 |
| Has an uncompared column, and no status files | 1, whatever the number of shards and obligations |

The last kind lists all 29 other archives at each gate. No listing is kept from one gate to the next, since the rule asks for a proof *now*, and the model loses a column if an old proof is believed.
Gate many shards with one command.

Obligations with equal terms, homes and table names are judged as one. Otherwise a job with an optional column would hold each of 10,000 shards against 10,000 certificates on the leader's loop.

With 2,000 shards of one file each, an optional column that the files lack, and a loaded machine, one call for all shards took 2.1 s for `certificate`, 3.4 s for `check` and 5.4 s for `release`.
Each listed the archive once more for its proofs, or not at all.

Footers are read by a task of their own. The scan could note the same two facts for nothing, but verdicts of earlier versions would still lack them, and scan results do not outlive a wiped work store.
So the task is needed either way, and the note in the scan is left as a later saving.

## Where the design was mended

| Case | By the design | Now | Why it is sound |
|---|---|---|---|
| A faithful migration of an archive whose old files lack an optional column | Refused, since not every file has the column and the home is the source | Passes if the job compares every owed column, and the obligation is proved in the job's own archive | The digest decides. 0.6.0 passed this too. |
| A source inside a folder `body=text/` that its pattern spells out | Leaves nothing out | Leaves something out, for an obligation that owes `body` | It only adds a refusal, which 0.6.0 had. |
| A moved archive that is read with other `units` than its home's | Condition 1 holds | It fails, and the job leaves something out | It only adds a refusal. A test of the first version released such an archive, and its rows then failed their audit for good. |
| A moved archive whose files lack a column, read with other `defaults` | Condition 2 holds | The job leaves something out | It only adds a refusal. The same test lost the old default in the same way. |
| A home that stores another column under an owed column's name | Condition 1 takes that column for the owed one | The own name then does not count, nor does any name if the source leaves one of them uncompared | It only adds refusals. A test released the only copy this way. |
| A source that is a home behind a gateway | Condition 4 proves the home by the source's own files | Where the places may alias, files with a source file's bytes prove nothing | The same |
| A list that was safe because the owed rows lay elsewhere | Only a new obligation voids it | So does a home's move into its archive, and `verify` asks again for a list without advice | A test got the last copies listed with no advice, even by a fresh `verify`. |
| An obligation of an earlier version | Has no table's name, so every export is "another table" | Condition 3 excuses nothing until `verify` has looked for names | It only adds a proof. |
| A second job on a released archive, whose source has every released file | Refused if it has `extra` keys | Gets its list, which says to keep them | The refusal's own advice is to give the job such a source. |
| Rows that another job has only VERIFIED | No advice | `extra` keys say keep, if that job has the same columns or archive | The random operator lost such a row in 2 of 600 seeds without it. It is only a precaution. |

A proof in the job's own archive would be sound for a job that leaves the column uncompared, too. It is not tried there: it reads the whole archive, and the usual such job has dropped the column.

## Advice comes after the join

The old guard ran before the drill-down, for every shard whose sides differed. So a shard with only `missing` keys listed other jobs' archives for nothing. Advice is now a step after the verdict, taken only for a list
with `extra` or `altered` keys or inexact totals, and the shards of one round share one proof of each home.

One part of the guard stays as `RemainingSource`: a half-deleted source with fewer rows than were released is refused without a join. Rule 6 would refuse it too, but only after reading the whole shard again.

`RewrittenCopies` recognised a rewritten copy by reading it under the other job's key whenever the counts happened to fit. It caught two shapes of copy and missed three, and its counts voided unrelated lists.
All five now get a list that says keep, and are refused as soon as the home loses a row.

## Recording

The ledger takes an obligation only if no other has arrived since the gate looked. The old gate then started again, listing and all, and gave up after four attempts. The new one tests only the obligations that are new,
and sends its record again. Every gate of a job moves that fence for all the others, so 150 parallel calls could send 11,000 records. They take turns instead.

`manifest --out` first refused a shard whose certificate had not passed the gate. That broke the export of a job with one released wave and one verified wave. It now saves that shard's manifest, leaves its certificate out, and says so.
Running the gate from `manifest` lost, because a reader may run it, and a command that reads should not freeze a job's columns.

## Old findings

Of the 21 scripts of 0.5.0's findings that touch these rules, 19 hold. One lists the released keys of a rewritten copy, marked to be kept, which is the limit above. One stops in its set-up, since its job
lacks the assumptions that a store now needs; `OnlyCopiesTest#aCheckWithoutACertificateIsAWholeCheck` has its scenario.

## Tests that were replaced

| Removed | Its scenarios are now in |
|---|---|
| `ChainRuleTest`, `FolderRuleTest` | The table of `LastCopyRuleTest`, and `PartitionedAnewTest` |
| `ReleasedRowsGuardTest`, the advice of `EarlierRowsTest`, `ReleasedCopyTest` | `AdviceRuleTest`, `RemainingSourceTest`, `RewrittenCopyTest` |
| `MarksTest`, and the cases of `PartitionedAnewTest` and `OnlyCopiesTest` that gave a word | The same refusals, ended by `--waive`, `retire` or `withdraw` |

Four sound cases passed in 0.6.0 by a guess and now need an act, since each has a twin that loses a column and looks the same:

- another table with batch folders, after an archive has expired;
- a job that is redone without a column, after a check or a certificate;
- a later range with fewer columns and an uncompared one, after the earlier rows have gone;
- any lossy job, after a trial whose source was deleted before the trial was forgotten.

Certified rows that were compacted with later ones still cannot be picked, since no proof uses the key index yet. That refusal now ends with one `withdraw`.

## What counts as left out

A job leaves something out if its source has an uncompared column or level of folders, a `nulls` setting, or text that is read as another type.
It also does for one obligation in each of these cases:

- The job's `keptUntil` is earlier than the obligation's.
- The source lies in a folder named after an owed column that the job does not compare.
- It lacks a column that the home keeps in folder names, and no other that every file had to have.
- It reads two owed columns as one.
- It has `units`, and does not meet condition 1 for a column to which the home gives a unit.
- Some of its files lack an owed column, and the job fills in another value than the obligation's default or NULL.

## The four conditions, exactly

An obligation *covers* the source files of its manifest.

**A covered file counts as no archive file,** except in its own archive, because it may be deleted at any time. That leaves out a file with rows outside its job's range. A covered file is known by its path, and locally also by its inode and
SHA-256, unless it is a hard link. If its manifest is lost, a local archive file that is older than the obligation is refused too, and a fresh copy passes. The code is `released-file-in-archive`.

Every open obligation must meet one of these conditions:

1. Every source file has each of the obligation's columns, under the home's name or under its own, unless the home gives that to another column, and the job compares it as a column of its own, with that type, without `nulls`, and in no other `units` than the home's. The job's `keptUntil` is no earlier than the obligation's.
2. The job leaves nothing out, and its source does not overlap the home.
3. The source is another database table, and does not overlap the home. RDS's status files must name the folder of all its files, with a table's name that the obligation did not find on either of its own sides.
4. The obligation is proved at its home now, without covered files or this source, and the store shows that those files will last. Where a gateway or a mount could serve the home as this source, a file with the bytes of a source file proves nothing. If the job compares all its columns and keeps them long enough, a proof in the job's own archive counts too.

The gate believes column names and status files. It misses a column that was moved outside its home into file names, or into folders that the pattern spells out without its name, and a last copy in a database table whose name was not recorded.
