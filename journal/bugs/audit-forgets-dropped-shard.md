# An audit forgot a certified shard that had left the job

**Found by** the third tester of the operator's tools (a model).

**How it showed.** A shard passed `check` and was deleted. It left the map, the job's count of shards fell, and the archive lost its rows. An audit of all shards exited with 0.

**Cause.** The audit accounted only for the shards that the job has now.

**Fix.** A certified shard beyond the job's count is `unaccounted` if the map lacks one of its values, and otherwise [until the shards that got them are VERIFIED](edit-hides-certified-rows.md).

**Wrong turns.** Naming every dropped shard would fail all audits of a table that was exported again under a smaller modulus. The first fix named it in any job with a map, even one that gave all its values to others.
It also knew only recorded checks, so it passed a shard that 0.5.0 had checked, as the tester of the operator's tools (a model) found. Now any VERIFIED of that time counts in a job that has passed a check.

**Cost.** The map of such an old VERIFIED is not known, so that shard has to be verified once more before it may leave.

**Test.** `UnreleasedLossesTest.aCheckedShardThatLeavesTheMapStaysUnaccounted`, and in `CertifiedRowsTest`, `soIsAShardThatHasGivenAllItsValuesToAnother` and `andOneThatAnEarlierVersionHadChecked`.
