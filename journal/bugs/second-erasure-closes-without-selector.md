# The second of two erasures closed before it had begun

**Found by** the random operator (a model wrote its oracle).

**How it showed.** After a restore into a new ledger, an audit closed a redaction although no row was redacted.

**Cause.** Without a selector, an erasure stays open while a record from before it is found. Only direct remainders were looked at, and the second
erasure's is a remainder of the first's.

**Fix.** `OpenErasures.precedes` follows the whole chain of remainders.

**Cost.** None.

**Test.** `RepeatedActTest.withoutTheirSelectorsNeitherOfTwoErasuresClosesBeforeItHasBegun`.
