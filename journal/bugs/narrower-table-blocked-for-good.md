# An erasure in one table blocked every narrower table for good

**Found by** the fifth tester of the deletion gate (a model).

**How it showed.** After a row of a released archive was erased, an unrelated job with fewer of the same columns got no certificate, and no advice helped.

**Cause.** [The rule for columns that moved into folders](chain-misses-column-moved-to-folder.md) waited for that archive to be whole, which it never is again.

**Fix.** Outside that archive's folder the rule stops only a source with [a folder that could hold the column](chain-guesses-folders-from-pattern.md). The refusal then says to spell such folders out.

**Wrong turns.** To let a later release of the same archive stand for the first would not help an archive that has expired.

**Still open.** The tester of the clients and connectors (a model) found that a narrower table stays refused if the earlier archive's own pattern had the column in its folders. Those files are known to lack the column, so after a
compaction they may lie under any pattern, such as one that spells out a single value. To excuse flat sources there would trade a refusal for a lost column, and was not done.

**Cost.** A narrower table with such folders has to spell out its paths.

**Test.** `OnlyCopiesTest.anArchiveThatHasExpiredStopsNoNarrowerTable`, `FolderRuleTest.elsewhereItTakesAFolderThatCouldHoldTheColumn`. `OnlyCopiesTest.norOneThatLacksOnlyTheColumnOfItsFolders` is expected to fail.
