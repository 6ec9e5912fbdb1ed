# A ledger that 0.7.0's restore had mixed went on passing losses

**Found by** a developer (a model), by reading.

**How it showed.** After the upgrade, a revived acceptance, a withdrawal that had come too late, or a reused generation still proved rows that were gone.

**Cause.** Only new restores kept two histories apart.

**Fix.** The upgrade looks for the trace of each, and the audit and the gate refuse until the shard is accepted. See [mending at the upgrade](../mending-at-the-upgrade.md).

**Cost.** A restored job may need one needless acceptance.

**Test.** `FormerStoriesTest.aLossThatTheRecordsMayHideFailsUntilTheShardIsAccepted` and `checkedRowsForWhichAnotherVerdictStandsInAreInDoubt`
