# A leader behind a firewall stalled a lone worker's audit

**Found by** the tester of the cluster's fixes (a model).

**How it showed.** The control nodes could not reach the input, and the source was deleted. Every look then took minutes.

**Cause.** One worker's word that a folder is empty waited for the leader, through all its attempts to connect.

**Fix.** A leader that has never seen the input counts as having no view once its look has lasted 15 s.

**Cost.** Such a job still waits for up to 15 s now and then.

**Test.** `WorkerViewsTest.aLeaderThatNeverReachesTheInputStallsNoLoneWorker`.
