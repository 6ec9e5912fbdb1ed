# A leader that alone has lost the work store keeps leading

**Found by** the tester of the core (a model).

**How it shows.** One follower of three was down, and the work store failed only for the leader. Every write was refused for the 45 s that were tried. A pause of the leader, which forces an election, cured it.

**Cause.** `TermLog.settle` steps down only if a majority of the followers hold the entry, which with three nodes needs both. That rule keeps reads alive while the store is down for all nodes.

**Open.** No fix has been tried.

**Test.** `LeaderWithoutStoreTest.theLeaderMakesWay`, which is marked as a known bug.
