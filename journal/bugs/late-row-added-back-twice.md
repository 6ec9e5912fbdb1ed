# A withdrawal added a late row back twice

**Found by** the random operator (a model wrote its oracle).

**How it showed.** A selected late row was VERIFIED before an erasure, and again during it. After the withdrawal the sound archive failed, and one
with that row doubled passed.

**Cause.** Without the selected row, the first verdict's remainder has the digest of its base's. The second verdict took it for its base, and added
the late row to what that had lost already.

**Fix.** A top-up beside a whole base takes its remainder from the archive. Otherwise an obligation's remainder is preferred to a verdict's.

**Cost.** None. A first verdict that had passed a check or was accepted needed [another fix](checked-late-row-added-back-twice.md).
The case before the erasure has begun needed [a second fix](top-up-rests-on-unbegun-erasure.md).

**Test.** `WithdrawnErasureTest.aSelectedLateRowWasVerifiedBeforeAndDuringIt`.
