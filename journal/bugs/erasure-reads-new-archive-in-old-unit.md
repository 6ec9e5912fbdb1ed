# An open erasure read a rewritten archive in the old unit

**Found by** a tester of erasures (a model).

**How it showed.** An archive was rewritten from microseconds to milliseconds during `erase --before`. The next `verify` freed 6 rows instead of 2,
without any act.

**Cause.** The selector kept the old unit, and the upkeep recorded whatever it left as a second remainder.

**Fix.** The selector is read under the job's present settings. `ErasureRule.contradicts` also refuses a second, differing remainder from the same
erasures.

**Cost.** None.

**Test.** `ErasureJobsTest.soDoesAJobWhoseArchiveWasRewrittenInAnotherUnit`, and for the second remainder
`soHasAJobThatDoesNotSayInWhichUnitItsFilesHoldTheColumn`.
