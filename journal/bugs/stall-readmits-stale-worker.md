# A stall of the real store admitted the workers that saw another

**Found by** the second tester of the record (a model).

**How it showed.** A worker on an older copy was rightly set aside. The real store then paused for 20 s, and `release` printed the source of rows that the
archive had lost. With two workers on an empty bucket, the same pause voided every verdict.

**Cause.** Any answer began the 5 s that a look waits for the others. The sound nodes were then left out, so the rest agreed.

**Fix.** A look decides only with a quorum: the leader's view, or else more credible workers than there are nodes that are silent or fail, or one against one other worker.
A worker that was not believed last time, or sees nothing, is not credible. Without a quorum the job waits with the cause, and a check gets no answer.

**Cost.** If the leader has no view of the input, a job waits while half of its three or more workers hang or are denied.

**Test.** `WorkerViewsTest.aStallOfTheRealStoreAdmitsNoWorkerThatSeesAnother`, `anOutageOfTheRealStoreLeavesTheGateToNoWorkerOnAnOlderCopy`, and `ViewRuleTest`.
