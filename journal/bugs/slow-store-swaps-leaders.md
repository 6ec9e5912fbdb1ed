# On a slow work store, a gate made the leaders swap and did not end

**Found by** a model, as a tester.

**How it showed.** With three nodes and 0.7 s a request, `certificate` had not ended after 70 s and eight hand-overs. At 0.3 s it took 8 s.

**Cause.** `RecoveryCheck` handed over if the marks were not read within 2 s, which takes several requests. A peer counts as sound after one write within a second, and is then just as slow.

**Fix.** For a deletion, the first hand-over comes after 8 s. On a store that is too slow for that, no peer's write counts as quick. A real cluster now signs in 13 s at 0.7 s a request, and in 16 s at 0.95 s, without a hand-over.
Other answers keep their 2 s, since the lease or the other nodes cover them. With a node down and 1.5 s a request, they caused no hand-over.

**Cost.** A leader that alone cannot reach the work store holds up a gate or an act for 6 s longer.

**A wrong turn.** The first test slowed all nodes, and took the word of whichever led. It passed without the fix.

**Test.** `SupersededNodesTest.aLeaderWhoseReadingIsMerelySlowFinishesItForADeletion`.
