# The drill-down of 1,000 workers could stall the leader

**Found by** the simulated load at full size. One run made no progress for 102 s, and was stopped. The next, of the same code, ended in the usual time.

**Cause.** Second reads had begun to avoid the worker that made the scan, and the queue passed over every task that avoids anybody until one suited the poll. A worker that lags is
given a task only if no other suits it, which is a search of all workers. Once the leader is slow, all seem to lag, so each poll cost tasks times workers and kept them lagging.

With 8,000 tasks and 1,000 workers on a bare scheduler, one such poll took 151 ms, and 1,000 polls of full workers 230 ms. They now take 21 ms, most of it for a cold JVM, and 34 ms.
That explains the stall's length, but nobody had a stack trace of the stall itself.

**Fix.** The queue passes over only the tasks that avoid this very worker.

**Test.** `FairQueueTest.aWorkerThatIsGivenNothingIsHeldAgainstOneTaskOnly`.
