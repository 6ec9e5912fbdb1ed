# A rollback under `--state` went unnoticed

**Found by** the tester of the operator's tools (a model).

**How it showed.** After a snapshot was put back, `audit` passed without a release.

**Cause.** The only witness lay in the folder itself.

**Fix.** A second one, in the user's state directory, holds the log's length. A log that is shorter counts as a copy. A rollback that takes the witness along cannot be seen; see [the design](../marks-that-cannot-mislead.md).

**Cost.** Small files outside the state; see [its later gaps](rollback-witness-gaps.md).

**Test.** `RollbackWitnessTest` and `LostLedgerTest`.
