# The gate guessed from a pattern whether a source's folders hold a column

**Found by** a reading of the code (a model).

**How it showed.** A released archive was partitioned anew into another folder, and a second job released it without the column in its folders' names. That job required a new column too, wrote back into the
old folder, reached the folders without `{*}`, or left a renamed folder uncompared. Any job did so if the column was optional at the release.

**Cause.** The rule saw only the two jobs' texts. To spare other tables it excused whatever was unlike one kind of migration, and none of those excuses was a proof.

**Fix.** `FolderRule` judges the source's own files. A worker gives each a shape: the number of its folders that the job neither compares nor spells out, and the optional columns that it lacks. A folder can hold one
column, so a job with new columns counts if it has most of the earlier ones and a folder for each of the rest. Other shards and other ranges of the same table are excused because they cannot hold the earlier rows, and no
longer because they share an archive. So are files that the earlier job has compared as its source. A folder that the pattern spells out loses nothing, since the certificate records that pattern.

**Wrong turns.** To refuse every job that keeps a column optional would stop each table of the same schema, so footers are read. To count any table with a column in common would stop most tables of an RDS export, which has
two such folders in every path.

**Still open.** In each of these cases the files and the ledger are the same as in a sound one, so a refusal would stop ordinary work.

| The archive is released without its column if | It looks like |
|---|---|
| It also had a column renamed, so that it lacks more columns than it has folders, or half of them | Another table |
| Its own job, which was certified but not released, drops the column and reads it under the old source path | A job whose two sides were written anew |
| That job keeps the column optional, and writes back into its archive folder | A second export from before the column was added |
| The column was optional, and only some of a shard's files were partitioned anew, within the archive's folder and no deeper than the others | [Old files in a half-deleted migration](optional-column-stops-migration.md) |
| Its folders are named `1` to `99`, and the column holds text or the files have Spark's names | [The batches of an export](similar-table-blocked-for-good.md) |

**Cost.** The protocol is raised for the new task. A check reads the pages of a source that could be an earlier archive, and its footers if an earlier column is optional. A table with most columns of an earlier archive, and with such
folders, waits while that archive is not whole. If it never is again, that table has to spell out its folders or [declare them harmless](similar-table-blocked-for-good.md).

**Test.** `PartitionedAnewTest`, whose open cases are expected to fail, `OnlyCopiesTest.aColumnInFoldersIsKeptThoughAnotherWasAdded` and `FolderRuleTest`
