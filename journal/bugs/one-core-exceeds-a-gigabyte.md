# A process on one core takes more than 1 GB

**Found by** checks of the whole product (a model).

**How it showed.** `verify` on one core, with no flags, had 1.3 GB resident for a damaged shard of 48 million shuffled rows.

**Cause.** The launcher gave one core the heap of two, 1 GB, and buffers and the JVM come on top.

**Fix.** One core gets 512 MB, as each core of a larger machine does. The same run then had 800 MB resident, against 1,326 MB.

**A wrong guess.** The tester's script still read 1,213 MB. It made the data in its own process, and Linux hands a parent's peak to its child's `ru_maxrss`: it read as much for `true`.

**Cost.** On one core, a file whose open pages need more than 256 MB is now refused until the heap is raised with `SHARDPROOF_JAVA_OPTS`.

**Test.** `LauncherTest.eachCoreGetsHalfAGigabyteOfHeap`. It reads the heap's limit, since resident memory varies from run to run.
