# A rollback was blamed on an earlier drill

**Found by** a tester (a model), on a real cluster. No version had the bug.

**How it showed.** An account had restored its latest bundle as a drill, and its cluster was then rolled back. The refusal said that the lost release was seen at the drill's path, and to delete the checkpoints if that was a trial which deleted nothing.
It was, and the files named included the cluster's own. Following the advice would have dropped a real release from every audit.

**Cause.** The advice spoke of a trial whenever any checkpoint came from elsewhere, and a drill's has the same heads as its original's.

**Fix.** It does so only if the ledger's own checkpoints show no loss.

**Test.** `RolledBackStateTest.aRollbackIsNotBlamedOnAnEarlierDrill`.
