# A restore sent a job back to an abandoned copy

**Found by** the tester of the fixes to restores (a model).

**How it showed.** An archive moved and was verified in two waves. A rolled-back ledger was verified at a third path, and then got the bundle. The job went back to the second path, whose audit passed while the third had lost rows. A recent fix caused it.

**Cause.** Custody counted the entries that moved a home, and a restore took the higher count for the later one. Counts of two histories say nothing of their order.

**Fix.** Custody keeps the time of its last move, which never falls.

**Cost.** Across a restore, the order of two moves rests on the leaders' clocks.

**Test.** `RestoredMovesTest.aMoveInSeveralWavesDoesNotOutrankALaterOne`.
