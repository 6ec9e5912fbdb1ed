# Workers on one older copy confirmed each other's listings

**Found by** the fixer of the older copies (a model), as a limit of that fix.

**How it showed.** Four workers missed a late source file behind 8,100 others, which the leader saw. The shard was VERIFIED.

**Cause.** Any second worker could confirm a range, and the leader listed only the first range of a top folder.

**Fix.** The leader lists every range. Where it has no view, lacks a mount or fails, every worker does, and no majority of workers outvotes another without the leader. After it has contradicted all workers, new ones are
believed only beside it, so that restarting them during an outage of the real store passes nothing.

**Cost.** A cluster's listing is no faster than the leader can list with 16 threads. Without the leader's view, the store gets one listing for each worker, and
one worker on an older copy has the job refused until it is mended or stopped.

**Test.** `WorkerViewsTest.workersOnOneOlderCopyDoNotConfirmEachOtherBehindManyFiles`, `withoutTheLeaderEveryWorkerConfirmsAListing`,
`newWorkersOnACopyThatTheLeaderHasContradictedWaitOutAnOutage` and `aLeaderThatLacksAMountIsNotAskedAboutItsFiles`.
