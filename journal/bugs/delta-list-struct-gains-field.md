# delta-rs could not scan a list whose struct had changed

**Found by** a model, as a tester of tables, with the script `delta_list_struct_gains_field`.

**How it showed.** After `ADD COLUMN s.element.b`, delta-rs's SQL failed on the older files.

**Cause.** It cannot cast a struct inside a list or map that has gained or lost a field, at any depth. Another order or a wider type does no harm.

**Fix.** Such a file is refused unless delta-rs is ruled out. It passed after Spark's `INSERT OVERWRITE`.

**Test.** `DeltaReadingsTest.aStructInAListHasTheTablesFields`
