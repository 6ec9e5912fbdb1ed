# A fork outlived the withdrawal of both its erasures

**Found by** the tester of restores and upgrades (a model).

**How it showed.** A ledger and its bundle each had an open erasure. After both were withdrawn, the untouched archive failed, and the audit advised deleting rows.

**Cause.** The join outdated every record of a forked shard for good.

**Fix.** Only two sides with closed acts give the shard up. A side whose erasures are all open follows the other, and two such sides keep their remainders. Their erasures count as overtaken, so that the other side's digests do not close them.

**Cost.** None.

**Test.** `PartialRestoresTest.aForkOfOpenErasuresEndsWithTheirWithdrawals` and the two after it
