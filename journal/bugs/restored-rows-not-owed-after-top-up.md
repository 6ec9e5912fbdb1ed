# Restored rows were not owed again after a top-up

**Found by** a tester of erasures (a model).

**How it showed.** A loss was accepted, a top-up released, and the rows restored and accepted again. Their second loss passed.

**Cause.** A remainder superseded a record only if it had no more rows, so the top-up's digest stayed good. The first acceptance also went on proving
the release.

**Fix.** An acceptance outdates all earlier records of its obligations, and drops their earlier remainders. See [the design](../outdated-digests.md).

**Cost.** Accepted surplus rows are owed too, so removing them needs another act.

**Test.** `OutdatedRowsTest.restoredRowsAreOwedAgainAlthoughATopUpCameInBetween` and `soAreSomeOfACheckedShard`.
