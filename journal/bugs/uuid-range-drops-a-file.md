# An Iceberg file of UUIDs from one half passed, although Spark's `DELETE` drops it

**Found by** a tester (a model), as the remains of [another fix](warned-table-damaged-by-a-deletion.md). Every release that reads Iceberg has passed such files.

**How it showed.** A file held the UUIDs `9000…` and `a000…`. Spark's `DELETE WHERE v < '7000…'` selects neither, and dropped the file.

**Cause.** Iceberg's Java library compares UUIDs as signed numbers. We refused a file only if that order put a row outside its bounds. But the statement's own UUID can lie in the other half too.

We ran these deletions on Spark 4.1.2 with Iceberg 1.12, each on a fresh table of one file. The first guess, that only high UUIDs are in danger, was wrong.

| The table has | Low UUIDs | High UUIDs | Both |
|---|---|---|---|
| Bounds | `> 'c000…'` loses rows | `< '7000…'` loses rows | `<` and `<>` lose rows |
| Bounds, and a NULL in the file | None lost | `<>` loses the NULL's row | `<>` and `<=>` lose rows |
| No bounds, and a partition by the UUID itself | `> 'c000…'` loses rows | `< '7000…'` loses rows | Cannot occur |
| No bounds, and a partition by buckets | None lost | None lost | Not tried |
| Bounds of a struct's field | None lost | None lost | None lost |
| Bounds only in Parquet's footer | None lost, but some selected rows stay | The same | None lost, also by `UPDATE`, `MERGE` and a compaction with a filter |

**Fix.** A file is refused if the table has bounds of a UUID column, or a partition by the UUID itself, unless `notReadBy` rules out Spark. So time-ordered UUIDs are refused too.
A NULL does not excuse the file, because of the second row, which we did not trace. Bounds that lie only in the footer or belong to a struct's field used to refuse a file of both halves, and now only warn.

**Cost.** A table with UUIDs needs `write.metadata.metrics.column.NAME=counts`, or `notReadBy`. Random UUIDs needed that already.

**Tests.** `IcebergTrapsTest.uuidBoundsByWhichADeletionWouldDropTheFileAreRefused`, `aPartitionOfOneUuidIsRefused` and `uuidsWhoseBoundsAreOnlyInTheFooterPassAndAtMostWarn`. No test repeats Spark's deletions.
