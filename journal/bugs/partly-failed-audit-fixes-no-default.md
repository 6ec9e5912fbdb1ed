# A default could be edited after a partly failed audit had used it

**Found by** the random operator (a model wrote its oracle), with seed 46044.

**How it showed.** A released job gained a column with the default 0. One shard passed an audit with it, while the other failed. The archive was rewritten with 1 in that column, the default was edited to match, and the first shard passed again. `e9275759` does the same.

**Cause.** Not traced. The default is probably recorded only for audits that pass as a whole.

**Fix.** None has been tried. **The bug is open.**

**Test.** `RandomOperatorMovesTest.aPartlyFailedAuditFixesADefaultToo`, which is expected to fail.
