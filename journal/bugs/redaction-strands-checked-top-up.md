# A redaction stranded a checked top-up

**Found by** a model, as a tester. Only the name of its script was kept, `redaction_strands_checked_top_up`.

**How it showed.** In 104 orders of a top-up, its check and a redaction, the release was refused only where the archive's late row had been redacted and the export's had not. The tester's case may have been another.

**Cause.** The two sides differ, so the refusal is right, but in a released shard it named no way out.

**Fix.** It says to erase the row in the export too.

**Cost.** None.

**Test.** `ReturnedRowsTest.aCheckedTopUpWhoseRowWasRedactedIsReleasedOnceItsExportIsRedactedToo`.

**Left.** In 0.10.0 the refusal lost its words "erase it in the export too", when all advice that could end in deleting a last copy was reworded. The cure still works, but nothing names it. Redactions need advice of their own.
