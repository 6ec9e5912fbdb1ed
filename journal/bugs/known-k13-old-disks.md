# Old disks passed unremarked if the marks were gone too

**Found by** the tester of the cluster under faults (a model).

**How it showed.** The cluster answered without a release.

**Cause.** With all nodes present, missing marks admitted them.

**Fix.** A cluster that opens with entries, no mark and no node that kept running counts as restored. Voiding would break the promise that a wipe loses no verdict. What stays open is in [the design](../marks-that-cannot-mislead.md).

**Cost.** A stopped cluster whose work store is wiped or moved without its marks counts as restored.

**Test.** `WorkStoreFaultsTest.disksThatNoMarkVouchesForAreDoubtedOnce`. Disks and marks that go back together are left to [the clients](../client-checkpoints.md).
