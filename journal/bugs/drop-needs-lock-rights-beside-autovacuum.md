# The drop script gives up beside an autovacuum if its user lacks rights

**Found by** a developer (a model), as what [an earlier fix](drop-never-cancels-autovacuum.md) had left.

**How it showed.** The user owned a partition, and a table that it refers to was being vacuumed. The script ended after 30 s, and left the table as it was.

**Cause.** A vacuum yields only to a long wait, and the script waited long only if it could first lock every table that it needs.

**Fix.** In part. It now does so for each table that the user may lock, and its hint names the right. **The rest is open.** Without that right only the DROP itself can wait, and it takes several locks in turn. While it waits for the vacuum, an application can take a later table and queue behind it, and is then the one that the deadlock ends. We tried such a DROP, and that happened three times in three.

**Cost.** None.

**Test.** `AutovacuumTest#itIsEnoughThatTheUserMayLockTheVacuumedTable`, and `AutovacuumTest#noRightBeyondTheDropIsNeeded`, which is expected to fail.
Their worker sleeps in a function of the table's statistics until it is cancelled. It used to be a slow vacuum, which could have ended before the script on a busy machine.
