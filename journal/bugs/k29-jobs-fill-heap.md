# Jobs add up until a control node runs out of memory

**Found by** the tester of clients, access and stress (a model).

**How it shows.** A control node with a fifth of its usual heap exited with an `OutOfMemoryError` in the eighth job of 150 shards. It ran all 14 when each was forgotten.

**Cause.** The ledger keeps every job on the heap, and a new job is admitted whatever room is left.

**Open.** No fix has been tried.

**Test.** `ManyJobsTest.aLeaderGoesOnOrRefusesAJob`, which is marked as a known bug. It fills a heap of 80 MB with jobs that have long paths.
