# Marks that were denied counted as absent

**Found by** a tester who followed up the leads (a model).

**How it showed.** While the store refused listings, restored disks answered without a release.

**Cause.** Every failure of a reading was turned into "no marks".

**Fix.** Any failed request fails the reading, and the waiting node quotes the cause.

**Cost.** As for [a slow store](slow-store-old-disks.md).

**Test.** `WorkStoreFaultsTest.oldDisksWaitWhileTheMarksAreDenied`.
