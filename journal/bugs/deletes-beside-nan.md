# pyiceberg kept deleted rows in the partition NaN

**Found by** a tester (a model), on the real programs.

**How it showed.** Spark deleted two rows from the partition NaN. The source was released, and pyiceberg returned both.

**Cause.** pyiceberg finds deletes by a partition's equality.

**Fix.** A file with deleted rows and a partition value of NaN has a flaw for pyiceberg. That also refuses deletes which pyiceberg finds by their path, in this rare kind of table.

**Test.** `EnginesReadBackTest`, on the history `vector_beside_nan`.
