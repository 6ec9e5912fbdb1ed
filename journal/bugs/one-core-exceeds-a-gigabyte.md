# A process on one core takes more than 1 GB

**Found by** checks of the whole product (a model).

**How it shows.** `verify` on one core, with no flags, had 1.3 GB resident for a damaged shard of 48 million shuffled rows.

**Cause.** By a reading of the launcher: it gives one core a heap of 1 GB, and buffers and the JVM come on top.

**Open.** No fix has been tried.

**Test.** The story `one_core_exceeds_a_gigabyte` in `tools/known_bugs`, which is expected to fail. It reads the heap's limit, since resident memory varies from run to run.
