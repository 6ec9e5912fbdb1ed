# One worker's view hid the replication of deletions

**Found by** a tester (a model). This was during the work on 0.9.0.

**How it showed.** One of two workers reached a copy of the source's bucket, which had the files but no replication rule. `check` passed whenever that worker was asked, although deleting the source would have emptied an archive.

**Cause.** The search for replication and [the second look](../counting-listers.md) were built at the same time. The search between jobs ran once. The search within a job is part of the question about expiry, which is repeated only if the archive needs it, although the rules are the source's.

**Fix.** `ReplicaStep` has a second worker repeat its search if this job's folder in any pair needs one, and includes the job's own pairs if the source does. Such a gate needs two workers for its listing anyway, so no job is newly refused.

**Limit.** Another job's source is asked only once if this job's archive needs no second look. That matters only for replication from a doubtful store into Amazon's, or into one with `one-store`.

**Test.** `SecondWorkerTest#andASearchForReplicatedDeletions`
