# Old disks passed while the work store was slow

**Found by** the tester of the cluster under faults (a model).

**How it showed.** At 2 s a request, restored disks answered without a release.

**Cause.** A reading that took over 3 s counted as one that had found no mark.

**Fix.** A reading is either complete or unread. Without a leader, unread marks admit nobody.

**Cost.** A majority that restarts now waits for a work store that is down.

**Test.** `WorkStoreFaultsTest.oldDisksWaitWhileTheMarksAreUnread`, and `ALL_BACK` in the model. `LostDiskTest.aWorkStoreThatTakesNoWritesHoldsNothingUp` had used a store that could not be read either, and now refuses just the writes.
