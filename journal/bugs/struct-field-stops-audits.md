# A struct's new field stopped all audits

**Found by** a tester of 0.7.0's tables (a model).

**How it showed.** After a release, the table's struct gained a field. No job file could audit or erase the rows.

**Cause.** Every field had to be listed, and a released column's type may not change.

**Fix.** The archive's `uncompared` takes a field by its dotted name, which the refusal prints.

**Cost.** The job needs that edit, as for a new column.

**Test.** `DeltaReadingsTest.aStructsNewFieldCanBeLeftUncompared`.
