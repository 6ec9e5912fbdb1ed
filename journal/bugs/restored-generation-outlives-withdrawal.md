# In a new ledger, a withdrawal spared a verdict that rested on the erasure

**Found by** the tester of backups and restores (a model).

**How it showed.** A bundle with an open erasure was restored into a new cluster. Some rows went, `verify` passed, and the erasure was withdrawn. The shard stayed VERIFIED, and `release` printed the only copy.

**Cause.** An erasure names the generations of the verdicts that did not need it. Those numbers travelled in the bundle, and one of them fitted the new ledger's verdict.

**Fix.** A restore drops those numbers from the bundle's erasures. It voids all verdicts anyway.

**Cost.** None.

**Test.** `RestoredActsTest.aWithdrawalVoidsTheVerdictsOfANewLedgerWhateverTheirGenerations`.
