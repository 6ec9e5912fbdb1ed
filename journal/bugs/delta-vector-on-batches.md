# A Delta table passed although delta-rs drops its live rows

**Found by** a tester (a model), on the real programs.

**How it showed.** Spark deleted every seventh of 100,000 rows with a deletion vector. The source was released. Half of delta-rs's scans lacked thousands of rows, and one update lost them for good.

**Cause.** The trials of deletion vectors had used files of one batch.

**Fix.** A file with a vector is refused for delta-rs if it has over 8,192 rows or several row groups. [Both limits were measured](../table-histories.md). The reader decides this, so no file's identity changes.

**Cost.** Most real tables with vectors now need a purge or `notReadBy: [delta-rs]`.

**Test.** `DeltaReadingsTest.deltaRsAppliesAVectorRightlyToOneBatchOnly`.
