# Nodes of two releases ran together

**Found by** a tester who followed up the leads (a model).

**How it showed.** `cluster up` started a new node beside two old ones, and said that all was ready.

**Cause.** Only workers were held to a version.

**Fix.** Control nodes state their release in each request for a state, and one that is not heard gets neither a floor nor a vote. Each node also notes its release in its folder, where `cluster up` looks before it starts anything. A flag on the command line was tried first, and would have refused nodes that were started by hand.

**Cost.** None.

**Test.** `WorkStoreFaultsTest.aNodeOfAnotherReleaseIsTurnedAway` and `LocalClusterTest`.
