# A checkpoint voided a verdict (fixed in part)

**Found by** a tester of 0.7.0's tables (a model).

**How it showed.** Spark's checkpoint dropped the bounds that delta-rs had logged for a boolean. The verdict went VOID.

**Cause.** Every claim is part of a file's version.

**Fix.** The bounds false and true claim nothing, and are left out. A checkpoint that drops a real claim, as for a file with only true, still voids the verdict until the next `verify`.

**Cost.** None.

**Test.** `DeltaReadingsTest.aCheckpointThatDropsTheBoundsOfBothBooleansChangesNoFile`, and the known bug beside it.
