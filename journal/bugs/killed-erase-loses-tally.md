# A killed erasure lost its tally, and a later acceptance undid it

**Found by** a tester of erasures under races and kills (a model).

**How it showed.** `erase` was killed just after its entry was synced, and was repeated. Accepting another tenant's loss then made the erased tenant owed again.

**Cause.** An erasure's tallies are a second entry, and the repeat returned the open erasure without adding them.

**Fix.** The repeat's upkeep counts the remainder, as [after a withdrawal](gone-undoes-erasure.md). Putting the tallies into the first entry would have needed a change of format, and mended only this one of the two causes.

**Cost.** None.

**Test.** `InterruptedActTest.anErasureThatWasRecordedWithoutItsTallyGetsOneFromItsRepeat`.
