# A second redaction looked like a return

**Found by** a tester (a model), on 0.9.0.

**How it showed.** A first redaction replaced a NULL, and a second wrote NULL. The next top-up was refused for erased rows.

**Cause.** The first list had NULL as an erased value, and nothing said that a later erasure had asked for it.

**Fix.** A value is not back if a later redaction, open or closed, has listed the row and writes that value. The same goes for a deleted row that a redaction's result equals. A folded list [keeps that order](merged-lists-miss-purged-row.md).

**Options that lost.** Accepting those entries when the second redaction is announced would outlast its withdrawal, and leave the states of 0.9.0 refused.

**Cost.** A look at the closed lists also loads the open redactions.

**Test.** `ExactListsTest#aValueThatALaterRedactionHasWrittenIsNotBack`.
