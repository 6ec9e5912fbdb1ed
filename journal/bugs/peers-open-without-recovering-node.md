# On a new work store, the other control nodes opened without the one that had `--recover`

**Found by** a model, as the tester of [an earlier fix](recovery-ignores-given-up-epoch.md), which worked only for a cluster of one node.

**How it showed.** Three control nodes came back from backups, with a new work store, and one had `--recover`. The cluster kept its old epoch, and a backup's VERIFIED replaced a MISMATCH.

**Cause.** Only that node knew of the option. Without marks nothing shows that disks are old, so the others opened on each other's word. The option also counted only if it gave up a later epoch than the disk's own.

**Fix.** A node tells its peers of a pending recovery in its `PeerState`, and `PendingRecoveries` has two rules. No node takes a floor that no mark witnesses while any node has one pending. And no node serves in an epoch that a pending recovery gives up, so open nodes shut.
An epoch is given up by its own number too, and `epoch:0` is accepted. The new epoch follows the latest that any node gives up.

`model/recovery.pml` shows two further needs. A node that leaves the recovery to one with a newer log must go on announcing it (`ENDS_EARLY`), and its peers must remember its word while it is silent (`FORGETS`).

**Cost.** `--recover` after a wipe of the work store now voids the verdicts, even if the disks are current. One node that gives up the running epoch shuts the cluster until it is restarted without the option. If it is stopped instead, the others need a restart.

**What stays.** Nodes that were all started from backups without the option open as restored. A plain `--recover` that comes later is dropped with a warning, so it needs the epoch in `--lost`.

**Test.** `RecoveryFromBackupsTest`. With real processes, `cluster up --recover` on three backups now voids the verdicts.
