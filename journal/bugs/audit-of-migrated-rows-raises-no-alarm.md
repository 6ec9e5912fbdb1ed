# A failed audit of migrated rows raised no alarm

**Found by** a tester (a model).

**How it showed.** A file of the new archive was lost, and `audit --all` failed. The first job's status had no alarm, and called its obligations proved. A pass never moved `auditedAt` either.

**Cause.** The audit ran as a temporary copy of the job, and so counted as that of a backup.

**Fix.** If the copy has read the archive to which releases have moved all rows of its shards, the report is the job's own, and sets the states. That is decided when the report is recorded, so a move in between makes it a backup's again.

**Options that lost.** To edit the job's archive would void its terms for late rows.

**Cost.** None.

**Test.** `KnownDamageTest.anAuditThatFollowsAMoveIsTheJobsOwn`.
