# A leader whose store answered slowly had no vote

**Found by** the tester of the fixes to the cluster (a model).

**How it showed.** Two workers read a staging store. The real archive was empty, and answered the leader after 8 s. `verify --release` released both shards.

**Cause.** The look ended before that answer, and a bucket that had answered as empty did not count as one that the leader sees. A first fix mended only the latter, which left the shards PENDING
for more than 420 s. Every look still ended, or began anew, 5 s after the workers had answered, so the leader's answer never came in time. That also stalled a sound lone worker.

**Fix.** The leader confirms a bucket that it finds empty too. A look waits for a leader that has seen the folder, and does not begin anew while the leader is still looking.

**Cost.** Each look takes as long as the leader needs for it.

**Test.** `WorkerViewsTest.aSlowLeaderThatFindsTheArchiveEmptyHasTheRunRefused` and `aLeaderThatIsSlowStallsNoWorker`.
