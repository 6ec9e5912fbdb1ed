# A refusal hid the late rows that caused it

**Found by** a tester (a model).

**How it showed.** A late row was compacted into one table's live archive after an erasure. An unrelated table's gate then offered to retire or waive, and never mentioned that row. A top-up cured it.

**Cause.** No pick of files or keys gave the owed digest, and the gate said the same for an archive with too many rows as for one with too few.

**Fix.** If the archive has more rows than it owes, the refusal first advises a top-up of that job. The gate still refuses, since one digest cannot tell late rows from a loss beside them.

**Test.** `FailedLooksTest.aRefusalTellsLateRowsFromALoss`.
