# A leader that found the whole input empty had no vote

**Found by** a tester of the record (a model), in three ways.

**How it showed.** A lone worker read a staging store. `verify --release` passed once the real store had restarted without its volume, or if the real archive
was empty and the source on the worker's machine alone. `audit` passed after the whole real archive was lost.

**Cause.** A leader that saw no file of a job was taken to lack a mount, or to have another endpoint.

**Fix.** A store that answers the leader has shown it all that is there, so no worker is believed against that. If the leader finds a local folder empty
in which it once saw files, it counts as not answering, so a lone worker that still sees files there waits.

**Cost.** A control node needs the workers' endpoint, or no access at all. One whose endpoint is another store, without the bucket, has the job refused.

**Test.** `WorkerViewsTest.aBucketThatTheLeaderFindsEmptyIsEmpty`, `ViewRuleTest.aLeaderThatReachesABucketKnowsThatAFolderInItIsEmpty` and the test after it.
