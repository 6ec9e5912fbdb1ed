# A node with a relative folder took no snapshot

**Found by** the tester of the cluster under faults (a model).

**How it showed.** It stayed at "catching up" for good.

**Cause.** Ratis shortens a snapshot's path for sending only if it is absolute.

**Fix.** The log makes its folder absolute, whoever gives it.

**Cost.** None.

**Test.** `CatchUpTest.nodesWithRelativeFoldersPassASnapshotOn`.
