# MySQL's guard dropped a table that it had failed to lock

**Found by** the tester of the fixes to databases (a model).

**How it showed.** `LOCK TABLES` timed out behind a writer, and the client went on with the pasted statements. The checksum missed the uncommitted row, the writer committed, and the table was dropped.

**Cause.** Nothing tied the comparison to the lock.

**Fix.** The guard notes whether `LOCK TABLES` has failed, and then drops nothing.

**Cost.** None.

**Test.** `GuardedDropTest.aClientThatGoesOnWithoutTheLockDropsNothing`.
