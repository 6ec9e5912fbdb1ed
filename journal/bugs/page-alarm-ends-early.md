# The alarm for lost rows ended at the next void

**Found by** a tester who tried the status page in a browser (a model).

**How it showed.** After an audit had found a loss, touching another archive file took the alarm off the page.

**Cause.** The alarm followed the current verdict.

**Fix.** The ledger remembers a MISMATCH of a released shard until its next VERIFIED, and the page, `status` and the API show it.

**Cost.** None.

**Test.** `StatusPageOnClusterTest.theAlarmForLostRowsStaysUntilTheShardVerifies`, and
`AuditResultTest.aLossStaysFlaggedUntilTheShardVerifies`.
