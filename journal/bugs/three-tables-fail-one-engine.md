# Three more tables pass although one engine fails on them (open)

**Found by** a model, as a tester of the fixes, who saw each once in its surveys `hint.py` and `sv.py`.

| Case | How it showed | Cause | Test, expected to fail |
|---|---|---|---|
| `both` | One version has Spark's checkpoint in parts, delta-rs's single one, and Spark's hint. delta-rs cannot open the table. | The hint is held only to the checkpoint that Spark would take. | `CheckpointHintTest.aHintMustFitEachCheckpointOfItsVersion` |
| `d_uneg` | delta-rs's scan fails on a negative decimal in an uncompared partition. | Such a partition's values are not looked at. | `DeltaReadingsTest.anUncomparedPartitionMustBeReadable` |
| `i_pwide` | pyiceberg's filter fails on a widened partition column without bounds. | Probably the manifest list's summary, which keeps four bytes | `IcebergTrapsTest.aWidenedPartitionMayNotKeepItsNarrowSummary` |

The stored rows are right, and each engine fails with an error. No fix has been tried yet.
