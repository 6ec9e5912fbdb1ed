# One worker's word that the archive never expires was believed

**Found by** the second tester of the cluster (a model), from reading the code.

**Cause.** A replica can list the very same files and lack the original's lifecycle rules. No comparison of views shows that, and one worker answered for the expiry.

**Fix.** Two workers are asked, and the earlier date counts. A lone worker, or two on the same replica, still answer alone.

**Cost.** In a cluster, the gate asks the store about expiry twice.

**Test.** `WorkerViewsTest.aReplicaWithoutTheExpiryRuleDoesNotAnswerAlone`.
