# A wipe after a rename stops the job's next release

**Found by** the second tester of the deletion gate (a model).

**How it showed.** After a release, a rename of the archive and a wipe of the work store, the next shard was refused. 0.5.0 allowed it.

**Cause.** `ClearedFileRule` knows a job's own archive only by its path at the release.

**Fix.** Open. Count as its own an archive at which the job has since been VERIFIED against that release.

**Cost.** None.

**Test.** `scripts/known-bugs wipe_after_move_stops_own_job`, expected to fail.
