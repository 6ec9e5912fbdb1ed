# A Delta column of only NULLs was refused for its bounds

**Found by** a tester of plain files, tables and stores (a model).

**How it showed.** With `spark.sql.jsonGenerator.ignoreNullFields=false`, Spark logs null as the bounds of a `DOUBLE` that has no value. The table was refused, although both readers of delta-rs find its rows. Version 0.7.0 passed it.

**Cause.** Every null bound of a float was taken for the one that delta-rs writes for an infinity.

**Fix.** Such a bound is allowed where the log counts only NULLs. The rows are held to that count.

**Cost.** None.

**Test.** `DeltaReadingsTest.aFloatsBoundMayBeNullOnlyWhereItHasNoValue`.
