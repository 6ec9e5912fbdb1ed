# A top-up of many random keys cost their number times that of the files

**Found by** a tester of top-ups (a model), by reading the code. No release had it.

**How it showed.** One tenant with random UUIDs had 400 archive files of 1,000 rows, and got a million late rows. `verify` took 131 core-seconds, against 19 before [the new search](../late-rows.md).
Each further file added a fifth to a third of a second, all in one task.

**Cause.** Random keys lie in every file's extent. The search gathered and sorted all of them six times for each file.

**Fix.** Before it searches a scan, it counts the blocks of keys that each file's extent overlaps. Once that work exceeds what a join of those files would cost by about ten seconds, the task gives the shard up, and the join decides as it used to.
The same run then took 26 core-seconds. Each figure is one run on four cores of a busy machine.

To keep one sorted list of a shard's keys for all files lost, because the files of different shards alternate, and because so many keys hit every row group of the index anyway.

**Test.** `LateRowsTest.manyKeysInTheExtentsOfManyFilesAreJoinedInstead`.
