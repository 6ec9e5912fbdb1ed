# A migration lost a column that had moved into folder names

**Found by** the tester of the operator's tools (a model).

**How it showed.** A released archive was partitioned anew by a column, and passed an audit, which records no edit. A job that lacked the column released those files.

**Cause.** `ChainRule` looked for columns in folders only in the recorded path. The reader proves a column's absence only of the files.

**Fix.** A column that every earlier file had must be required here, unless that archive is whole. This holds for a source in that archive's folder. It holds elsewhere for a job that requires no other column, if the earlier source was released or certified, and the two jobs share neither the source's path nor the archive's folder, and [its folders could hold the column](narrower-table-blocked-for-good.md).

**Wrong turns.** To refuse whenever the folders overlap would stop a faithful migration in which a column is optional. To refuse any job elsewhere would stop next year's job on a compacted archive.

**Not covered.** A migration from another folder that also requires a new column, that reaches folders of bare values without `{*}`, or that writes back into the old archive's folder. A column that was optional at the release is not protected in this way either.

**Cost.** A table with `{*}` in its path, whose required columns all lie in a cleared one and are fewer, lists that archive at each check. It waits between a compaction of that archive and that job's next `verify`.

**Test.** `OnlyCopiesTest.alsoIfItWasMovedThereAfterTheRelease`, `ChainRuleTest.aRewrittenArchiveMayHaveAnyColumnInItsFolders`
