# A ledger that had gone back left selected values in the work store

**Found by** a model, as a developer, from a known issue.

**How it showed.** After a rollback to before an erasure, its values stayed in scratch for good.

**Cause.** Only the ledger knew the selector's folder, whose name was random.

**Fix.** Such folders begin with a fixed mark. Each recorded `erase` deletes those that the ledger does not know. So does a run of a restored or recovered job, [after a week](open-erasure-loses-its-count.md). A new leader does not, since a bundle may be about to bring the erasure back. Folders that 0.7.0 wrote have no mark.

**Cost.** One short listing of scratch each time.

**Test.** `InterruptedActTest.theValuesOfAnErasureThatTheLedgerHasForgottenAreDeleted`.
