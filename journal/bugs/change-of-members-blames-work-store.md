# A change of the members blamed a sound work store

**Found by** a fault run. It also failed `MembersTest` now and then on a crowded machine.

**How it showed.** The leader changed during `members add`. The command exited with 3, and said that the work store takes no mark.

**Cause, from reading.** `TermLog.settleBarrier` took every failure for the end of its patience if Ratis still called the node the leader. Ratis does that during a hand-over, and while the node closes.

**Fix.** The store is blamed only once the wait has really run out. Any other failure sends the client to the next leader. The fault run's seed was not run again.

**Test.** `MembersTest.aLeaderThatStopsWhileItWaitsForItsMarkDoesNotBlameTheWorkStore`.
