# A leader resigned when its follower was late by 0.6 s

**Found by** one failure of `MajorityTest` on two cores, beside a load test. The test classes were then kept apart.

**How it showed.** One node of three was down, and the leader lost its term although nobody else could have been elected. Each such loss fails the requests under way, and restarts any half-done listing.

**Cause.** Ratis uses the longest election timeout, 0.6 s here, also as the time for which a leader stays without word from a majority. A busy machine can keep a follower from running for longer.

**Fix.** A leader waits 3 s, which is as long as one commit may take. The followers' timeouts are unchanged, so a dead leader is replaced as quickly as before. No answer depends on this time, since a majority confirms each read, and the model lets a deposed leader stay for ever.

**What stays.** A leader whose own process stands still for over a second still resigns, and followers that are a majority still replace one that is silent for 0.6 s.

**Cost.** A caller that still reaches a leader which is cut off from its peers waits about 3 s before it turns to the new one.

**Test.** `MajorityTest.aLeaderOutlastsAHitchOfItsOnlyFollower`.
