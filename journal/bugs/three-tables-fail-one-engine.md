# Three more tables passed although one engine fails on them

**Found by** a model, as a tester of the fixes, who saw each once in its surveys `hint.py` and `sv.py`.

The stored rows were right, and each engine failed with an error. Each table is now refused as `read-back`, unless that engine is ruled out, so a released shard still passes its audits.

| Case | Cause | Fix | Test |
|---|---|---|---|
| One version has Spark's checkpoint in parts, and delta-rs's single one. delta-rs cannot open the table. | The hint was held only to the checkpoint that Spark takes. delta-rs takes either: it failed in 10 of 20 tries with Spark's hint, in 8 with its own, and in none without a hint. | A hint that names such a version is a flaw of every file. | `CheckpointHintTest.aHintMustFitEachCheckpointOfItsVersion` |
| delta-rs's scan fails on a negative decimal in an uncompared partition. | Such a partition's values were not looked at. | [All partition values are now checked.](delta-partition-spelling.md) | `DeltaReadingsTest.anUncomparedPartitionMustBeReadable` |
| pyiceberg's filter fails on a widened partition column without bounds. | The manifest list's summary keeps four bytes. That struck identity and truncated partitions, floats, and a partition field that had been dropped, but no bucket and no decimal. | A narrow summary of any manifest is a flaw of every file, since the filter fails on the whole table. | `IcebergTrapsTest.aWidenedPartitionMayNotKeepItsNarrowSummary` |

**The cures.** The first table passed, and opened each time, once its hint was deleted. The third passed, and pyiceberg's filters were right, after Spark's `INSERT OVERWRITE`. We had guessed that `rewrite_manifests` would do, but it left the one manifest as it was.

**Cost.** The reader's version is now 8, so each unreleased shard is read once more.
