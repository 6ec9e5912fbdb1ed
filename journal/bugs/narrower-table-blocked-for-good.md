# An erasure in one table blocked every narrower table for good

**Found by** the fifth tester of the deletion gate (a model).

**How it showed.** After a row of a released archive was erased, an unrelated job with fewer of the same columns got no certificate, and no advice helped.

**Cause.** [The rule for columns that moved into folders](chain-misses-column-moved-to-folder.md) waited for that archive to be whole, which it never is again.

**Fix.** Outside that archive's folder the rule stops only a source that has a folder named after the column, or `{*}` in its path. The refusal then says to give the paths without `{*}`.

**Wrong turns.** To let a later release of the same archive stand for the first would not help an archive that has expired.

**Cost.** A migration from another folder is not stopped if it reaches folders of bare values without `{*}`. A narrower table with `{*}` has to spell out its paths.

**Test.** `OnlyCopiesTest.anArchiveThatHasExpiredStopsNoNarrowerTable`, `ChainRuleTest.andOnlyIfItsFoldersCouldHoldTheColumn`
