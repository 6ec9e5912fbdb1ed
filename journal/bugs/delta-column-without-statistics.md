# delta-rs skipped files without bounds for a column

**Found by** a model, as a tester of tables, with the script `delta_column_without_statistics`.

**How it showed.** After `ADD COLUMN`, a filter of delta-rs's pyarrow reader on that column missed every older row.

**Cause.** If a file has any bounds, that reader takes each missing bound of an indexed column for NULL. It opens no table with column mapping or deletion vectors, and delta-rs's SQL is right.

**Fix.** A file is refused if it lacks a bound of an indexed column, unless the log counts only NULLs there. Setting `delta.dataSkippingStatsColumns` cured the table without a rewrite.

**A gap.** At first we spared uncompared columns, and another tester (a model) showed the miss there with `delta_added_uncompared_column`.

**Cost.** `ADD COLUMN` on a plain Delta table now refuses its unreleased shards, until that property is set or delta-rs is ruled out.

**What remains.** The same reader also misses NULLs in a column with bounds but no count of NULLs, which neither writer logs.

**Test.** `DeltaReadingsTest.aFileWithBoundsNeedsThemForEachIndexedColumn`, and `anUncomparedColumnNeedsBoundsToo`
