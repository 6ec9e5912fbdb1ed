# Finished jobs fill a worker's heap

**Found by** the tester of clients, access and stress (a model).

**How it showed.** Eight equal small jobs of a table with 993 columns ran one after another from S3. In the sixth, a worker with two slots and a heap of 1 GB ran out of memory and exited.

**Cause.** `Worker` kept the contexts of up to eight jobs, each with its idle scanners and its shard map. No budget counted a scanner's batches, which take some 30 MB for such a table.

**Fix.** All jobs draw on one `Scanners`, which has a quarter of the heap for busy and idle scanners together. A new scanner takes the place of another job's idle one,
and a task waits while busy ones fill the budget. A job's shard map goes with its last scanner.

**Cost.** With 1,000 columns, about two tasks a core parse at once. Jobs that share a worker make their scanners anew more often.

**Tests.** `WorkerMemoryTest.theScannersOfFinishedJobsAreFreed` and `ScannersTest`.
