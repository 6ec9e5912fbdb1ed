# An old node accepted a second recovery, which shut the live cluster

**Found by** a tester of recoveries (a model).

**How it showed.** Two old nodes returned after a recovery at new addresses. The operator followed their advice, and the old log founded epoch 2 without the release of epoch 1.

**Cause.** A later epoch's marks were taken for those of lost disks. `--lost` names nodes, and the old and the live nodes have the same names.

**Fix.** A node whose store shows a later epoch takes no floor and refuses to recover. If that epoch has really lost every disk, `--lost epoch:N` gives it up. No message spells that out, since operators paste what a message offers. Refusing always would have left no way to use an old disk, which holds the signing key.

**Cost.** A cluster that was recovered before, and then loses all its disks, needs that further word.

**Test.** `SupersededNodesTest.oldNodesNeitherAdviseNorAcceptARecoveryThatDoesNotNameTheLaterEpoch`.
