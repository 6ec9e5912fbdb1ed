# A test took marks without anchors for complete ones

**Found by** a run of CI on two cores.

**How it showed.** `MajorityTest.aWipedWorkStoreGetsItsMarksBack` waited a minute in vain: two nodes had no mark that counted.

**Cause.** The test's wait for new marks was older than [anchors](late-mark-after-wipe.md). It accepted a mark that was on its way at the wipe, and stopped a node before that had written a new anchor. The product rightly waited.

**A wrong guess.** One more entry after the wipe did not force it, since only the leader marks each entry. Removing the anchors alone does.

**Fix.** `TestCluster.awaitMarks` waits for marks whose anchors are there. No limit or assertion changed.

**Test.** The same test, whose second case removes only the anchors, and failed with the old wait.
