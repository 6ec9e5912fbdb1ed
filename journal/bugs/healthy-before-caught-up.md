# A follower looked healthy before it had caught up

**Found by** a fault run (seed 11, with only the faults of disks and recoveries).

**How it showed.** A node that had been cut off answered `/health` with 200, so the next fault began 0.7 s later. The leader died and the third disk went back. Only the dead node had the last entries, and the others rightly gave no answer.

**Cause.** A heartbeat was enough to count as following. An operator who restarts nodes in turn would be misled alike.

**Fix.** After a silence or an election, a follower waits until it holds what its leader has committed.

**Cost.** None.

**Test.** `CatchUpTest.aFollowerThatWasCutOffIsRejoiningUntilItHasTheEntries`.
