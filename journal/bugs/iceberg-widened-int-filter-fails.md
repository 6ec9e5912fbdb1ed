# pyiceberg's filters failed on a widened column

**Found by** a model, as a tester of tables, with the script `iceberg_widened_int_filter_fails`.

**How it showed.** After INT became BIGINT, or FLOAT became DOUBLE, each comparison on the column raised an error.

**Cause.** pyiceberg unpacks the old bounds of four bytes as eight. Our trials of narrow files had no bounds.

**Fix.** A file with such bounds is refused unless pyiceberg is ruled out. It passed after Spark's `INSERT OVERWRITE`.

**Test.** `IcebergTrapsTest.aWidenedColumnMayNotKeepItsNarrowBounds`
