# Another job's verdict voided a MISMATCH

**Found by** checks of the whole product (a model).

**How it showed.** A list with an `extra` key turned VOID though no file had changed.

**Cause.** The ledger voided it only so that the next run would add the advice to keep the row.

**Fix.** The ledger adds that advice to the verdict that stands. Another job's *release* still voids such a list: only a run can tell whether the
archive holds a copy of released files, and a released key must never be shown as `extra`. So do newly found misplaced rows.

**Cost.** The advice also reaches lists that a new run would have found unrelated.

**Test.** `FencedEntriesTest.anotherJobsVerdictAddsAdviceAndOnlyItsReleaseVoidsAListOfExtraKeys`.
