# Under the highest cap, some misplaced rows had no `archiveCopy`

**Found by** the tester of the comparison (a model).

**How it showed.** About 150 of 10,000 listed rows had none.

**Cause.** A scan kept 10,001 keys, and the comparison took that for all, since it asks for 10,157.

**Fix.** Both use the same function of the cap.

**Cost.** None.

**Test.** `MisplacedCopiesTest.underTheHighestCap`.
