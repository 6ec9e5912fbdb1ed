# pyiceberg read a partition of zero as NULL

**Found by** a model, as a tester of tables, with the script `iceberg_zero_partition_is_null`.

**How it showed.** Files from the folders `hour=0/deleted=false/` were imported and released. pyiceberg scanned NULL in both columns.

**Cause.** Where a file lacks the column, pyiceberg passes over a partition value that Python takes for false.

**Fix.** Such a file is refused unless pyiceberg is ruled out. After Spark's `INSERT OVERWRITE`, both engines read the table and it passed.

**Test.** `IcebergTrapsTest.aZeroMayNotBeLeftToThePartition`
