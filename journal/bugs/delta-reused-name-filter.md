# delta-rs filtered by another column's values

**Found by** a model, as a tester of tables, with the script `delta_reused_name_filter`.

**How it showed.** Column mapping was turned on later, `a` was renamed, and another column took its name. delta-rs's SQL then missed rows by `a`.

**Cause.** We infer that it applies the filter to the stored column of that name. A dropped column's name, and a struct's fields, did no harm in our trials.

**Fix.** The table's files are refused while a column has the physical name of another, unless delta-rs is ruled out.

**Test.** `DeltaReadingsTest.aNewColumnMayTakeARenamedOnesNameUnlessDeltaRsConfusesThem`
