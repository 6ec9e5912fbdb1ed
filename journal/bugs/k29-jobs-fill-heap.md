# Control nodes run out of heap as jobs add up

**Found by** the tester of clients, access and stress (a model).

**How it showed.** A control node with a heap of 260 MB exited with an `OutOfMemoryError` in the eighth job of 150 shards and 990 columns.

**Cause.** The ledger keeps every job on the heap, and the leader admitted any job.

**Fix.** `HeapBudget` forecasts what each job takes once it is verified and released, from its job file, its chunks and its history, and holds the sum to half the heap.
A new job that would pass that is refused at once. One whose listing shows too many files has its shards refused with `control-full`. Checks, releases, audits, bundles and restores never
ask, and a kept job may always grow by an eighth, so that a repair is not refused. Equal statements and lists of columns are now shared, since a snapshot that was read back had up to three copies for each shard.

**Rejected.** Measuring the heap in use: it differs between nodes and moments, and says nothing of what an admitted job will need later.

**Cost.** The forecast errs high for small shards: about 13 KB each, and 2.7 KB a chunk, which is fitted to the 400 MB of a job of 120 million files. A heap of 1,300 MB takes one such job.

**Left.** The leader goes by its own heap. Restores, audits of copies, a live archive's growth and the history can pass the budget. One listing [ends when it outgrows the budget](listing-fills-heap.md),
and all of these meet [a ceiling](growth-passes-the-budget.md).

**Tests.** `ManyJobsTest` and `FullServiceTest`.
