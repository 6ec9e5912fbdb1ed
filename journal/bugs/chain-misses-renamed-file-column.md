# A column that a compaction had renamed was left out of a migration

**Found by** the tester of the clients and connectors (a model).

**How it showed.** A released archive was compacted into another folder, with `author` renamed to `author_name`. A second job left that name uncompared, and released the only copy. So did one that left `author` uncompared after another column was renamed.

**Cause.** A vanished archive stopped only a job that had a name for each of its required columns, and the old name was gone.

**Fix.** Each uncompared name that the archive did not have may stand for one missing column, if the job has most of the archive's columns and requires no other. If it leaves out an earlier column by its own name, any of its new names may.

**Cost.** A similar table with an uncompared column waits while that archive is not whole, unless it compares that column, has another range, or has [the operator's word](similar-table-blocked-for-good.md).

**Test.** `PartitionedAnewTest.andIfItStayedInTheFilesAndAColumnWasRenamed`, `ChainRuleTest.butOneIsThatLeavesOutANameWhichAColumnMayHaveBeenGiven`
