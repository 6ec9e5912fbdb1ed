# A stall of the real store left the gate to a lone worker on an older copy

**Found by** the tester of the cluster's fixes (a model).

**How it showed.** The worker had been refused, and was restarted. While the real store paused, `release` printed the source of rows that the archive had lost.

**Cause.** One new worker was a quorum against one silent leader, and a range that the leader failed to list went unconfirmed.

**Fix.** Once a leader has seen a job's input, a lone worker is believed only beside it. A leader that has never seen it cannot tell a stall from a firewall, so a stall that begins before its first look still passes.

**Cost.** A lone worker's job waits while the leader has lost the input.

**Test.** `WorkerViewsTest.aLoneWorkerIsNotBelievedWhileTheStoreFailsALeaderThatHasSeenIt`.
