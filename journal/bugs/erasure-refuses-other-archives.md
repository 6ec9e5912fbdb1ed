# After an erasure, other tables of the same columns get no list of `extra` keys

**Found by** the tester of the operator's tools (a model).

**How it showed.** Released rows were erased, and the new export was released under another job name. An unrelated archive with the same columns and an extra key was then REFUSED, and not MISMATCH.

**Cause.** The first job's archive never again has its released digest, so any archive of those columns may hold the only copy of the missing rows.

**Not fixed.** A later release of the same archive does not show that the rows were meant to go: a loss, followed by a new export of what is left, leaves the same ledger. To end the doubt there would list the only copy of released rows as `extra`. It would take a record of the operator's intent, which no command makes. The refusal loses no data, and the other table passes once its sides are equal.

**Test.** `RewrittenCopyTest.anotherTableGetsItsListAfterAnErasure`, which is expected to fail
