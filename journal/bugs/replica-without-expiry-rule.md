# One worker's word that the archive never expires was believed

**Found by** the second tester of the cluster (a model), from reading the code.

**Cause.** A replica can list the very same files and lack the original's lifecycle rules. No comparison of views shows that, and one worker answered for the expiry.

**Fix.** The leader and a second worker are asked too, or every worker if the leader cannot say, and the earliest date counts. A first fix asked two workers, which could both be on the replica.

**Cost.** In a cluster, the gate asks the store about expiry three times, or once for each worker. The leader reads the archive's manifest for that.

**Test.** `WorkerViewsTest.aReplicaWithoutTheExpiryRuleDoesNotAnswerAlone`, `anExpiryThatOnlyTheLeaderSeesStopsARelease` and `everyWorkerIsAskedAboutExpiryIfTheLeaderMayNotAsk`.
