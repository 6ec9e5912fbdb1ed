# A restore ended the account of a certified shard that had left the map

**Found by** the tester of the late fixes (a model).

**How it showed.** A shard was certified, deleted, lost from the archive and taken out of the job, so `audit` exited with 3. After a backup and the bundle were restored, it exited with 0.

**Cause.** The job that gives way to a bundle's leaves its permits, but the audit looked only at the shards that the new job has ever had.

**Fix.** It looks at every shard that has a permit.

**Cost.** None.

**Test.** `UnreleasedLossesTest#aCheckedShardThatHasLeftTheMapOutlastsARestore`.
