# A checkpoint voided a verdict (fixed in part)

**Found by** a tester of 0.7.0's tables (a model).

**How it showed.** Spark's checkpoint dropped the bounds that delta-rs had logged for a boolean. The verdict went VOID.

**Cause.** Every claim is part of a file's version.

**Fix.** A boolean's bounds are no claim any more. With false ones in either direction, Spark and both readers of delta-rs found the row by every filter that we tried, and Spark's `min` and `max` were right.
A first fix had left out only the bounds false and true.

**Still open.** A table that is set to keep no statistics in its checkpoints voids its verdicts until the next `verify`. Leaving all claims out of a file's version would pass a new, false one, and a manifest has only the hash of the old ones.

**Cost.** A false bound of a boolean passes, and could mislead an engine that we have not tried.

**Test.** `DeltaReadingsTest.aCheckpointThatDropsTheBoundsOfABooleanChangesNoFile`, and the known bug beside it.
