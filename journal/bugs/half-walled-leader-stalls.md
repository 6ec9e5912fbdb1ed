# A leader that saw the source but could not reach the archive stalled a lone worker

**Found by** the fourth tester of the record (a model).

**How it showed.** The source was local, and S3 rejected the control node's connections. The third `verify` had not ended after 150 s. 0.5.0 passes.

**Cause.** The leader's look covered all top folders, and its limit of 15 s was off once it had seen any of them.

**Fix.** `LeaderView` looks apart at the archive, at the local sources and at each bucket of sources, and applies the limit to each.

**Cost.** Such a job waits up to 15 s each time that the leader tries the store anew.

**Test.** `WorkerViewsTest.aLeaderThatNeverReachesTheArchiveStillConfirmsTheSource`.
