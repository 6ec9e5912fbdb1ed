# A file whose rows span thousands of shards exhausts the heap

**Found by** the tester of the comparison (a model).

**How it shows.** With 10,000 shards and a heap of 2 GB, a sound archive file of 20 MB was refused with an `OutOfMemoryError` at every `verify`. With the launcher's own heap on two cores, 4,096 shards fail and 2,048 pass.

**Cause.** `DigestTable` takes 640 bytes for each group of 16 buckets that a row touches, in one array that doubles, outside the task's budget.

**Open.** No fix has been tried.

**Test.** The story `many_shards_exhaust_heap` in `tools/known_bugs`, which is expected to fail. It has 2,000 shards and a heap of 256 MB.
