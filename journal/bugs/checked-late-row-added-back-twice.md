# The withdrawal of a begun erasure added a checked late row back twice

**Found by** the random operator (a model wrote its oracle).

**How it showed.** A late row passed a check, and its export was kept. An erasure selected it and began, a further top-up passed, and the erasure was withdrawn. The sound archive then failed, and one with that row doubled passed.

**Cause.** A withdrawal adds back what the erasure took from the top-up's base and from its later rows. The kept row was in both, and two sums do not show that they overlap.

**Fix.** `RepeatedRows` finds the overlap by keys: the selected rows with an earlier unreleased verdict's keys, plus those with the later keys, less those with either. It is subtracted only if the archive still has exactly that verdict's rows.
If the keys are lost, or an acceptance has added rows without any, the withdrawal drops the base's remainder, and the archive has to be accepted.

Choosing the release's remainder instead of the check's lost, since it is wrong if the export was deleted, and neither is right if half of it was.

**Cost.** Up to three more passes by keys, when a top-up during a begun erasure has selected rows. After an acceptance, the withdrawal of such an erasure needs another one.
A released row has no kept key, so one that is deleted, exported anew and released, all while its erasure is open, can by reading still be counted twice.

**Test.** `WithdrawnErasureTest.soWasAnOwedOneWhoseExportWas` and `RandomOperatorMovesTest.aCheckedLateRowIsAddedBackOnce`.
