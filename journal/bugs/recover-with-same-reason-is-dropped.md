# `--recover` with the reason of the last recovery was dropped on a new work store

**Found by** a model, as the tester of [an earlier fix](peers-open-without-recovering-node.md).

**How it showed.** Three control nodes came back from backups, with a new work store. One had `--recover` with a runbook's words, as in the recovery before. The old epoch opened, and a backup's VERIFIED replaced a MISMATCH.

**Cause.** The node took such an option for one that was left on, and told its peers nothing. That was a guess, and it granted trust.

**Fix.** Every `--recover` is announced. Where the marks or a running node vouch for the disks, the cluster opens as before. Otherwise it waits, and the node asks for a new reason or a start without the option.

**Cost.** An option that really was left on stops a start of all nodes on a wiped work store, until it is taken off.

**Test.** `RecoveryFromBackupsTest.theReasonOfTheLastRecoveryStopsAStartOnlyIfNoMarkVouchesForTheDisk`. It replaces a test that demanded the start even without marks, which is the bug.
