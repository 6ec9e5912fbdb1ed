# Finished jobs fill a worker's heap

**Found by** the tester of clients, access and stress (a model).

**How it shows.** Eight equal small jobs of a table with 993 columns ran one after another from S3. In the sixth, a worker with two slots and a heap of 1 GB ran out of memory and exited.

**Cause.** `Worker` keeps the contexts of up to eight jobs with their idle scanners, and each context budgets as if it had the whole heap.

**Open.** No fix has been tried.

**Test.** `OpenMemoryBugsTest.theScannersOfFinishedJobsAreFreed`, which is marked as a known bug. It counts the scanners that are kept.
