# A second job's first `verify --shards` was refused as `work-store`

**Found by** a tester (a model), while setting up another test. No release had it.

**How it showed.** One job had released shard 0. The first `verify --shards 1` of a second job with the same source and archive ended with "the work store keeps losing objects".

**Cause.** A listing stores the names of a shard's files if another job has released them, to compare the two. It chose those shards before it had pinned the new job's places, so it took that release for one of another store.
The comparison came after the pins, and asked for a list that was never stored.

**Fix.** The choice ignores the places. The comparison still needs them.

**Test.** `OtherJobsListsTest.onlyAReleaseOfAllItsColumnsAnswersForASecondJobsShard`, with equal columns.
