# A table that passed with a warning was damaged by an ordinary deletion

**Found by** a tester (a model) who ran an engine's `DELETE` on one small table for each warning. 0.8.0 refused both of these tables, and no release has passed them.

| Table | Statement | Result |
|---|---|---|
| Iceberg, written by Spark, with the UUIDs `1000…` and `9000…` in one file | Spark's `DELETE WHERE v <> '1000…'` | Both rows are gone. Spark orders the bounds as signed numbers, concludes that every row matches, and drops the file. |
| Iceberg, written by Spark, partitioned by a `double` | pyiceberg's `delete("id = 3")` | The manifest is rewritten with rounded partitions. Spark then reads 0.1 as 0.10000000149011612 in files that were not touched, and its next compaction would store that. |

**Cause.** A flaw only warned if a full read was right despite it. But a deletion also goes by a table's statistics, and rewrites its manifests.

No unselected row was lost or changed in the other trials: Spark's `DELETE` on NaN and October 1582 in Delta, delta-rs's `DELETE`, `MERGE`, `UPDATE` and Z-order on NaN, infinity and an added column, and pyiceberg's on narrow bounds
and summaries. Some of those kept a row that they should have deleted, or failed. delta-rs refuses to write a table with a reused name.

**Fix.** These two flaws refuse a table again, unless `notReadBy` rules out the engine.

**Left.** Spark's `DELETE WHERE v < '7000…'` also drops a file whose UUIDs all begin with 8 or more, which no release has refused. With the column's statistics off, as the refusal advises, it deletes the right rows.

**Test.** `IcebergTrapsTest.uuidBoundsByWhichADeletionWouldDropTheFileAreRefused` and `IcebergTrapsTest.aPartitionThatADeletionWouldRoundIsRefused`.
