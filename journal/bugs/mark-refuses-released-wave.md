# The word that a refusal asked for had a job's released shards refused

**Found by** the tester of the gate (a model).

**How it showed.** A refusal said to add [a word](reused-name-settles-forgotten-job.md) to `source.snapshot`. In a job whose first wave had been released and deleted, those shards were then REFUSED.

**Cause.** The label had changed, so the job seemed to ask about another snapshot than the one that was released.

**Fix.** Two labels are compared without such words. A word has eleven hexadecimal digits, so that a name with a date, such as `trial-20270101`, is not taken for one.
The advice also names a wave's own snapshot, which overrides `source.snapshot`.

**Cost.** None.

**Test.** `PartitionedAnewTest.thatWordLeavesAWaveThatWasReleasedAsItIs`, `aWaveWithASnapshotOfItsOwnTakesTheWordThere` and `MarksTest`
