# A migration lost a column that had moved into folder names

**Found by** the tester of the operator's tools (a model).

**How it showed.** A released archive was partitioned anew by a column, and passed an audit, which records no edit. A job that lacked the column released those files.

**Cause.** `ChainRule` looked for columns in folders only in the recorded path. The reader proves a column's absence only of the files.

**Fix.** A column that every earlier file had must be required of a source in that archive's folder, unless that archive is whole. Elsewhere [the folders of the source's files decide](chain-guesses-folders-from-pattern.md).

**Wrong turns.** To refuse whenever the folders overlap would stop a faithful migration in which a column is optional. To refuse any job elsewhere would stop next year's job on a compacted archive.

**Cost.** Such a job waits between a compaction of that archive and the earlier job's next `verify`.

**Test.** `OnlyCopiesTest.alsoIfItWasMovedThereAfterTheRelease`, `FolderRuleTest.aRewrittenArchiveMayHaveAnyColumnInItsFolders`
