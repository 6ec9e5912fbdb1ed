# After a check, a job with swapped sides released the other copy

**Found by** the review of the design (a model).

**How it showed.** One job passed `check`, and a second one with the sides swapped passed `release`.

**Cause.** The guards saw only releases.

**Fix.** A permit's files count as no archive. The ledger drops a permit or a release if another job has cleared a source since the gate looked. See [the design](../cleared-sources.md).

**Wrong turns.** If a bare VERIFIED cleared its files, two swapped jobs would stop each other.

**Cost.** A job that was certified the wrong way round must be forgotten before the other way passes.

**Test.** `OnlyCopiesTest#theOtherCopyOfASourceThatMayGoStays`, `#orIfTheSameJobIsTurnedRoundAfterACheck`
