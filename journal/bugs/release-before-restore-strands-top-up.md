# One release before a restore leaves the bundle's shards no top-up (open)

**Found by** a model, as a tester (`release_before_restore_strands_top_up`). 0.7.0 has it too.

**How it showed.** The state was lost, and a scheduled release of another shard made a new one. `restore` then added only the obligations, and audits passed. A late row of a shard that the bundle had released was refused, and the sound archive failed its audit.

**Cause.** The new ledger has another hash key, so the bundle's releases cannot join the job, and a top-up needs a release to build on. This rests on reading.

**Fix.** None was tried. A job has one hash key, so the fix needs a top-up of rows under two keys. Restore before any release.

**Test.** `OpenRestoresTest.aRestoredShardIsToppedUpAfterAnEarlyRelease` is expected to fail.
