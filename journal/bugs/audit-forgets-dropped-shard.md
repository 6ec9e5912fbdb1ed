# An audit forgot a certified shard that had left the job

**Found by** the third tester of the operator's tools (a model).

**How it showed.** A shard passed `check` and was deleted. It left the map, the job's count of shards fell, and the archive lost its rows. An audit of all shards exited with 0.

**Cause.** The audit accounted only for the shards that the job has now.

**Fix.** If the job has a map, a certified shard beyond its count is `unaccounted`.

**Wrong turns.** Naming every dropped shard would fail all audits of a table that was exported again under a smaller modulus, where no row loses its shard.

**Cost.** If a map gives that shard's values to others, an audit of all shards still exits with 3, and only `--shards` passes.

**Test.** `UnreleasedLossesTest.aCheckedShardThatLeavesTheMapStaysUnaccounted`
