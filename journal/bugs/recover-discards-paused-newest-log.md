# A recovery dropped the log of a paused node

**Found by** the tester of the operator's tools (a model).

**How it showed.** With the survivor paused, an empty node recovered, and every release was lost.

**Cause.** A recovery compared only the nodes that answered, and `cluster up` began it before it refused the pause.

**Fix.** A recovery waits for each silent node, and for each whose mark is ahead, unless `--lost` names it. `cluster up` looks for paused nodes first.

**Cost.** A recovery that may drop entries needs `--lost`, and every recovery needs the work store.

**Test.** `RecoveryRuleTest`, `LostDiskTest.aRecoveryWaitsForASilentNodeThatIsNotNamedAsLost` and `LocalClusterTest`.
