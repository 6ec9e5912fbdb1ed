# One death in a change of the members silenced the cluster

**Found by** the builder on paper, and then shown by a tester (a model).

**How it showed.** The leader of four nodes died when only the leaving node held the change's entry. The other three elected nobody. After a restart of all nodes, the same happened with a newcomer.

**Cause.** That node had the best log, so it refused its vote, and restarted nodes took their floors from it. But Ratis lets a node stand, and be voted for, only on the new side of the voter's own configuration.

**Fix.** Such a node counts by the larger side of the change once its leader is silent, and so does each voter that it is ahead of. [The journal](../changing-the-members.md#the-node-that-joins-or-leaves-may-lead) has the options.

**Test.** `MembersTest.theLeaderDiesWhileOnlyTheLeaverHoldsTheChange` and `MembersTest.allNodesDieWhileOnlyTheNewcomerHoldsTheChangeAndTheLeaderStaysAway`.
