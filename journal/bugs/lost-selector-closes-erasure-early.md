# An erasure without its selector closed with rows left

**Found by** a tester of erasures (a model).

**How it showed.** Scratch was lost. The erasure closed once the released shard was done, with 6 of 12 rows left in an unreleased one.

**Cause.** Digests know nothing of rows that nobody owes.

**Fix.** An erasure records whether it selected such rows, and then waits to be announced again. See [the design](../jobs-of-an-erasure.md).

**Cost.** The ledger keeps one byte of the selection's hash while an erasure is open.

**Test.** `RepeatedActTest.withoutItsSelectorAnErasureOfRowsThatNobodyOwesWaitsForItsRepeat`.
