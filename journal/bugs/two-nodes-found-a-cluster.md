# A name that was left out of `--controls` founded a cluster of two

**Found by** a tester of changing members (a model), on real processes.

**How it showed.** Two of three new nodes lacked the third in `--controls`. They opened a cluster that survives no failure, and the third waited as an outsider. 0.8.0 refused such a list.

**Cause.** A grown cluster may have any number of nodes, so the check had left `node control`.

**Fix.** Admission checks the number, but only while no node in touch has joined a cluster.

**Test.** `RecoveryRuleTest.twoNodesFoundNoClusterButOneThatHasGrownToTwoOpens`.
