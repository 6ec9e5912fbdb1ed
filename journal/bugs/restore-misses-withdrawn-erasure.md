# A restore ignored the withdrawal of an erasure that the older ledger had closed

**Found by** a tester of 0.7.0 (a model).

**How it showed.** An erasure was withdrawn after its rows had gone. A state from before the withdrawal came back, and one audit closed the erasure there. After `restore` of the latest bundle, `release` printed the only copy of those rows.

**Cause.** The union applied a withdrawal only to erasures that were still open, so the final remainder stayed.

**Fix.** The side that has withdrawn an erasure which the other has closed gives the shard its heirs. See [joining histories](../joining-histories.md).

**Cost.** None.

**Test.** `RestoredActsTest.aWithdrawalCountsAlthoughTheOlderLedgerHasClosedItsErasure`, and `RandomRestoresTest`.
