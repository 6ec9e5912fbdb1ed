# Of two recoveries, the empty one could win

**Found by** the tester of the operator's tools (a model).

**How it showed.** With `--recover` on the survivor and on an empty node, the cluster sometimes opened empty.

**Cause.** The survivor is silent while it founds its epoch.

**Fix.** That of [the paused node](recover-discards-paused-newest-log.md). A peer that restarts during the poll counts as silent.

**Cost.** None besides.

**Test.** `LostDiskTest.aRecoveryWaitsForASilentNodeThatIsNotNamedAsLost` holds the survivor silent.
