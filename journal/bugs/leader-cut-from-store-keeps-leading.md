# A leader that alone has lost the work store keeps leading

**Found by** the tester of the core (a model).

**How it showed.** One follower of three was down, and the work store failed only for the leader. Every write was refused for the 45 s that were tried. A pause of the leader, which forces an election, cured it.

**Cause.** `TermLog.settle` stepped down only if a majority of the followers held the entry, which with three nodes needs both. That rule kept reads alive while the store is down for all nodes.

**Fix.** While a leader reports that its marks fail, its followers try a write of their own. After 5 s the leader hands over to one whose write was quick, and that holds the entry. If none can write, it stays, and reads go on. A hand-over is an ordinary election, which the model already allows at any time.

**Wrong turns.** On paper, followers first tried the store by writing their marks again. Just after a wipe, that would have brought back an outdated mark.

**Cost.** One small write a second by each follower while the leader's fail.

**Test.** `LeaderWithoutStoreTest.theLeaderMakesWayForAFollowerThatCan`.
