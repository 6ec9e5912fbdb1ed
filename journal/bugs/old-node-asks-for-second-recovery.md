# An old node advised a second recovery

**Found by** a tester of recoveries (a model).

**How it showed.** A node that had learnt of a recovery said so for a quarter of a second. Then it reported a lost entry, and advised `--recover`.

**Cause.** Only the step that closed the node knew the reason. The rules of admission, which speak from then on, had none for a later epoch.

**Fix.** Both use one rule, `Admission.superseded`, which comes before all others.

**Cost.** None.

**Test.** `SupersededNodesTest.oldNodesNeitherAdviseNorAcceptARecoveryThatDoesNotNameTheLaterEpoch`.
