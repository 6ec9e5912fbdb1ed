# An interrupted `verify` let an erasure close on a stale mark

**Found by** a tester (a model).

**How it showed.** One of an erasure's two jobs was marked as finished. Its next top-up brought an erased row back, and the command was stopped just after its verdict. The other job finished, the erasure closed, and the row was released and owed again.

**Cause.** A verdict may pass with the rows of an open erasure, and only a later entry took the mark back. Three races had the same effect: a verdict just before the closing, one just after it, and another job's look that began before the verdict.

**Fix.** `ErasureMarks` holds the rules. A VERIFIED clears its job's marks in its own entry. The ledger closes an erasure only if all marks stand, drops a VERIFIED that was made under an erasure which has ended since, and drops a mark for another job that has had a VERIFIED since the look began.

**Options that lost.** Clearing the mark at each gate too would keep an erasure open after a plain `release`, whose verdict the last look has seen.

**Cost.** A run whose verdict is dropped takes another round. For an archive that is a table, the look counts from its scan and not from its listing.

**Test.** `ErasureMarksTest`.
