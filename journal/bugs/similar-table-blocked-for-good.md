# An ordinary export was taken for a rewritten archive, and refused for good

**Found by** the tester of the gate (a model).

**How it showed.** One table's archive had expired, or had been compacted with later rows, or its job had a shard that was no longer VERIFIED. Each table with most of its columns was then refused if its export had
a subfolder, as those of RDS do, or an uncompared column. So was a job that was checked, lost a column, and was exported again into a new folder. No advice of the refusal helped.

**Cause.** The rules for [folders](chain-guesses-folders-from-pattern.md) and for [renamed columns](chain-misses-renamed-file-column.md) took any unread folder or column for the missing one, and waited for an archive
that would never be whole again.

**Fix.** A file's own folder is a batch if it is named `1` to `99` and lies below the pattern's end. It can hold only a column of numbers. It holds none if the file has a name of Spark's, which RDS uses, because Spark
writes a column's folders as `name=value`. A job with another range is not taken for a renamed archive. What remains cannot be told from a loss, so the refusal gives a word by which the operator says that those
folders, or those columns, hold nothing of an archive. The word ends no stronger doubt: not that of a source in the archive's folder, with one of its files, with a folder that is spelt out with the column's name, or
with a name for each of its columns.

**Wrong turns.** That the old folder still holds files proves nothing, since a part of the archive may have been moved out, and the ledger keeps no keys by which to find those rows. To excuse a job on its own archive
folder would let it write a rewritten archive back without the column. A later refusal that blames a released shard's source may hide an earlier one of its archive, so it still counts as damage.

**Still open.** A column of text whose values are all among `1` to `99` is missed in folders of bare values, unless `{*}` matches them. So is any column in such folders if the files have Spark's names.

**Cost.** The protocol is raised, since a shape says whether its folder is numbered. Some similar tables need one edit and one more `verify`.

**Test.** `PartitionedAnewTest`, from `aSimilarTableGoesAfterAnArchiveHasExpired` on, `FolderRuleTest` and `ChainRuleTest.thatDoubtAloneEndsWithAMarkOrInAnotherRange`
