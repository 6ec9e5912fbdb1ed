# A guarded DROP took committed rows of a new subpartition

**Found by** a tester (a model).

**How it showed.** A loader attached a partition to the lower of two levels as the script began, and then wrote to it. The script waited for the loader's commit, dropped 50 rows that no archive held, and exited with 0.

**Cause.** `LOCK TABLE` lists the descendants before it waits for their locks, so the new one stayed unlocked. The script tested only the root's lock, and its count missed the open transaction.

**Fix.** The script locks again until `pg_locks` shows its mode on every member of a tree that it has read afterwards. That mode keeps further partitions out. A drop gives up after ten attempts.

**Test.** `GuardScriptTest.aRowOfASubpartitionThatIsAttachedWhileTheDropWaitsKeepsTheTable`.
