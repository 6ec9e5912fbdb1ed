# An old leader stayed behind for good

**Found by** reasoning about the marks (by a model).

**How it showed.** The test below shows it.

**Cause.** Its snapshot had taken in an entry that was committed, never reported, and then lost. No reload undoes a snapshot.

**Fix.** A node whose snapshot contradicts an entry that the leader has committed sets its data aside. Doing so after any second reload was weighed, and would also hit a slow transfer.

**Cost.** None.

**Test.** `MajorityTest.aLeaderWhoseSnapshotHoldsALostEntryRejoinsWithoutIt`.
