# Withdrawing one erasure undid a later one

**Found by** the random operator (a model wrote its oracle), in about one of 500 sequences.

**How it showed.** Some rows of an open erasure had gone. A second erasure selected them too, and closed. The first was withdrawn, its rows were put back, and the audit passed them.

**Cause.** The second erasure could not subtract rows that were absent, and its selector was deleted before they returned.

**Fix.** It stays open as long as an earlier deletion that had begun and may share a row with it. If that is withdrawn, it also waits until the owed rows are back.
Failing each such shard after the withdrawal would also have failed those in which no row was shared.

**Cost.** Its values stay in the work store for longer. Two selections count as separate only if they give one column different values.

**Test.** `OutdatedRowsTest.anErasureStaysOpenWithAnEarlierOneThatHasTakenItsRows` and `RandomOperatorMovesTest.aRedactionOutlastsAWithdrawnDeletion`.
