# Rows with a dropped column were not found after a rewrite

**Found by** the random operator (a model wrote its oracle).

**How it showed.** A top-up passed the gate under an added column, the job dropped that column again, and the archive was rewritten with other names or units. The audit failed the sound archive.

**Cause.** A record with a column that the job lacks was read only with the settings of its own time, or of its last home. Neither knew of the rewrite.

**Fix.** It is also read with the job's present settings, and its home's for the dropped columns. The digest decides, as for any reading.

**Cost.** One more read before such a record counts as lost.

**Test.** Two cases of `RandomOperatorMovesTest.whatTheHuntFoundStaysFixed`, from "rows with a dropped column" on.
