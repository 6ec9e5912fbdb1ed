# `release` passed although its listing showed a removed archive file

**Found by** the tester of the cluster under faults (a model).

**How it showed.** An edit, the check's listing and the edit's undoing shared one commit. `release` exited with 0, and printed the only copy of three
rows.

**Cause.** The ledger dropped a listing of another revision in silence. Its sender took "the revision is mine afterwards" as proof, but a revision was
a hash of the job, and came back with it.

**Fix.** Each edit raises a counter that the revision hashes, and every command replies with what it did. A session whose entry is stale is cancelled,
and the check starts again.

**Cost.** Ledger format 4.

**Test.** `FencedEntriesTest.aRevisionDoesNotComeBackWithAnUndoneEditAndADroppedListingSaysSo` and
`eachConditionalCommandNamesTheShardsOnWhichItTookEffect`.
