# A lone worker was never admitted again if the leader could read only one side

**Found by** the second tester of the cluster (a model).

**How it showed.** The worker lost a share for 10 s. After that, `verify` waited for good, and blamed the leader's keys for the other side.

**Cause.** A leader that had seen any top folder of the job was awaited for all of them.

**Fix.** It is awaited only for the top folders that it has seen.

**Cost.** None.

**Test.** `ViewRuleTest.aWorkerThatWasNotBelievedReturnsOnlyBesideThoseThatKnewBetter`.
