# A gate under way passed on tests that the ledger knew to be outdated

**Found by** developers (models), by reading. Each case was then shown in a test.

**How it showed.**

1. After its third repeat, a gate ignored a void of the table whose rows it had proved. It then printed their last copy.
2. Another job's audit reported that the shared archive would expire. A gate that had asked the store earlier passed.
3. A gate had found another job's rows in its own archive, by the remainder of an erasure. That erasure was withdrawn. The gate repeated its test, but `HomeMoves` answered from memory, and the obligation moved to an archive that lacked its rows.

By the code, the same held for a loss that was accepted during the gate, for the pins on which the search for cleared files rests, and for a verdict that an act outdated during the gate.

**Cause.** `TestedObligations` listed the kinds of news that outdate a test, and served only one of the gate's tests.

**Fix.** [Premises](../premises-of-a-gate.md) replace that list.

**Test.** `GateNewsTest`. Each of the three cases failed before the fix.
