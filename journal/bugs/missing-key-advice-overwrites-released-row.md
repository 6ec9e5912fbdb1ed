# The repair of a `missing` key could overwrite another range's released row

**Found by** the tester of the deletion gate (a model).

**How it showed.** A key that was given out again in 2025 was `missing`, and the manual said to correct the archive's copy, which 2024's job had released.

**Cause.** Ranges share no row, but can share a key.

**Fix.** Every `missing` key of a job with a range says to keep a copy outside the range, and so do `explain` and the manual. It does not depend on a known release, since that job may be kept elsewhere.

**Cost.** None.

**Test.** `SafeAdviceTest.aMissingKeysCopyOutsideTheRangeIsToBeKept`.
