# An abandoned copy kept a home from moving

**Found by** the random operator (a model wrote its oracle).

**How it showed.** An archive was copied and verified at its new path during an erasure, and then released into a third. The first job went on naming
the vacated folder, where `erase --gone` could write its rows off, and the erasure did not follow.

**Cause.** A home moves only if its rows are no longer proved there. A remainder still named the first copy, and a proof there counted.

**Fix.** Only the obligation's own home counts for that question.
The gate also looks for such a remainder at that home, since the copy let the real archive go into a shorter-lived one.

**Cost.** None.

**Test.** `ErasureJobsTest.aCopyThatWasLeftDuringAnErasureKeepsNoHomeFromMoving`.
