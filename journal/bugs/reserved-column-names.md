# A table passed that Spark cannot scan for its names

**Found by** a tester (a model), on the real programs.

**How it showed.** An Iceberg table had a column `_deleted`. The source was released, and Spark's scan failed. Two names that differ only in case, and Delta's `__delta_internal_is_row_deleted`, were that tester's leads.

A new tester then showed the same for Delta's `_metadata` and `_tmp_metadata_row_index`.

**Cause.** Nothing held a table's names against the format's own.

**Fix.** Every file of such a table has a flaw for Spark. Iceberg's library says which names are reserved.

**Test.** `IcebergTrapsTest.sparkCannotScanATableWithSomeNames` and `DeltaReadingsTest.sparkReservesANameWhereRowsCanBeMasked`.
