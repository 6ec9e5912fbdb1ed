# A withdrawal that met a closing in a restore let erased rows pass

**Found by** a tester (a model), by reading [another fix](withdrawal-revives-outdated-remainder.md).

**How it showed.** A ledger had withdrawn one erasure, and a bundle had closed another, or the other way round. After the restore, a backup with the closed one's rows passed its audit.

The same fix had a fault of its own. One `withdraw` of 31 erasures, in a shard with a top-up and a closed erasure, exhausted a heap of 500 MB while the ledger applied the entry, as each replay would have.

**Cause.** Only the command `End` passed marks on, but a restore withdraws erasures too. And it named a successor for every subset of the withdrawn erasures.

**Fix.** After any command of format 12, `OutdatingRule.afterWithdrawals` compares each custody with its earlier self, and with a restored bundle. It follows each remainder through just the withdrawals that concern it.
It also extends the marks that a finished erasure holds back until its other jobs are done. No test shows that this part is needed.

**Cost.** None.

**Tests.** `WithdrawalBesideClosingTest`. Each of its cases fails without the fix.
