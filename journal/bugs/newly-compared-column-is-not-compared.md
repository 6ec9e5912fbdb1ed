# A column that the job began to compare was not compared

**Found by** a tester (a model).

**How it showed.** A table was released with a column `uncompared`. The job then gained that column, and the next release passed. Its script deleted five values that the archive lacked.

**Cause.** A repeated release passed any slices whose bytes were unchanged, even if their digests now differed.

**Fix.** Only digests pass a table. Slices that 0.7.0 saved count only if they add up to certified rows. [The options](../database-guards.md#what-a-repeat-may-rest-on) are in the journal.

**Cost.** Each saved slice has one more commitment. A top-up that 0.7.0 released among leftover rows, and whose script has stopped, cannot be released again.

**Test.** `RepeatedReleaseTest#aColumnThatWasLeftOutIsComparedOnceTheJobHasIt`, `DatabaseRuleTest#oldSlicesCountOnlyIfTheyAddUpToCertifiedRows`
