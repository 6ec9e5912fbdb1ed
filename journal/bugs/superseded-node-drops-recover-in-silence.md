# A superseded node dropped `--recover` without a word

**Found by** the CI, through a test that failed now and then, and traced by a developer (a model).

**How it showed.** `SupersededNodesTest` restarted the first of three superseded nodes with `--recover --lost ...,epoch:1`, and no recovery came in 60 s. The node went on saying only that the cluster had been recovered without it.

**Cause.** Two things. A leader that is shut may not have sent its last entry to every follower, so the first node's log was not always the newest. It then rightly left the recovery to the newer node, which the test had not foreseen. And `AdmissionSeeker` put that advice in front of every reason except those that bar a node, so an operator would have waited for ever too.

**Fix.** The advice comes in front of those reasons as well. The test recovers from the node with the newest log, as the manual says. It also noted the time of its last look after that look, where a pause could have shortened the measured wait; it now notes it before.

**Cost.** None.

**Test.** `SupersededNodesTest.anOldNodeThatLeavesTheRecoveryToOneWithANewerLogSaysSo` forces the shorter log, and follows the advice. Without the fix, it ends just as the CI did.
