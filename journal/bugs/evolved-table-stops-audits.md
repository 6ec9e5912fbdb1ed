# A renaming in a table stopped its audits (fixed in part)

**Found by** a model, as a tester of tables, with the script `evolved_table_stops_audits`.

**How it showed.** After a release, `a` was renamed and a new `a` added. The audit advised `uncompared`, which the job file rejected. A struct's renamed field stopped audits too.

**Cause.** No job's column could be uncompared, even if `names` led it elsewhere. And `names` takes only whole columns.

**Fix.** A table's `uncompared` may have such a name. In folders it still may not, since there it could be an older file's name for the compared column.

**Still open.** A field must get its name back, as the refusal now says. Names for fields would be a new setting, which every rule that compares readings must learn.

**Test.** `DeltaReadingsTest.aNewColumnMayTakeARenamedOnesNameUnlessDeltaRsConfusesThem`, and `aStructsRenamedFieldCanBeNamed`, which is expected to fail
