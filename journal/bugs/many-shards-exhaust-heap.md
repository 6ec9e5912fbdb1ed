# A file whose rows span thousands of shards exhausts the heap

**Found by** the tester of the comparison (a model).

**How it showed.** With 10,000 shards and a heap of 2 GB, a sound archive file of 20 MB was refused with an `OutOfMemoryError` at every `verify`. With the launcher's own heap on two cores, 4,096 shards failed and 2,048 passed.

**Cause.** `DigestTable` takes 640 bytes for each group of 16 buckets that a row touches, in one array that doubles, outside the task's budget. The same mistake lay in three more
places: a summary was built whole on the heap and then copied, a repair read the earlier summary whole, and a merge reckoned a lone cell at 57 bytes.

**Fix.** A scan's table stops growing at a quarter of the task's budget, or at 32 MB, which holds 200 shards. Rows of further groups go to the worker's disk as checksummed
scratch (`DigestOverflow`), and are added up 64 shards at a time. A large summary is put together in a file (`Draft`). Merges size their passes shard by shard, and a worker runs
fewer tasks at once if the smallest difference tables of all shards would not fit. What is stored is the same, byte for byte.

**Rejected.** Writing the whole table out whenever it is full: with one row a group, that is every 50,000 rows.

**Cost.** About 22 bytes of the worker's disk for each row that overflows, while its task runs. The repair of a file that overflowed reads its whole chunk. A summary's file is mapped
during its upload, and can then add up to 0.9 GB of reclaimable pages to the resident memory, at 10,000 full shards.

**Tests.** `ManyShardsTest`, and `DigestOverflowTest`, which compares the stored bytes with those of a table that has room.
