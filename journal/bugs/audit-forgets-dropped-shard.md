# An audit forgot a certified shard that had left the job

**Found by** the third tester of the operator's tools (a model).

**How it showed.** A shard passed `check` and was deleted. It left the map, the job's count of shards fell, and the archive lost its rows. An audit of all shards exited with 0.

**Cause.** The audit accounted only for the shards that the job has now.

**Fix.** If the job has a map, a certified shard beyond its count is `unaccounted`. Under the rule modulo it is so [until every shard is VERIFIED](edit-hides-certified-rows.md).

**Wrong turns.** Naming every dropped shard would fail all audits of a table that was exported again under a smaller modulus. The first fix knew only recorded checks, so it passed a shard that 0.5.0 had checked,
as the tester of the operator's tools (a model) found. Now any VERIFIED of that time counts in a job that has passed a check.

Another change ended the refusal once the shards that got its values were VERIFIED. Its tester (a model) had such a shard verify on its former files, after the archive had lost the moved rows, and `audit` passed. That change was undone.

**Cost.** If a map gives that shard's values to others, an audit of all shards still exits with 3, and only `--shards` passes.

**Test.** `UnreleasedLossesTest.aCheckedShardThatLeavesTheMapStaysUnaccounted`, and in `CertifiedRowsTest`, `soIsAShardThatHasGivenAllItsValuesToOneThatLacksTheirRows` and `andOneThatAnEarlierVersionHadChecked`.
`butNotIfThatOneHasThem` is expected to fail.
