# An old majority answers reads after a recovery (open)

**Found by** a tester who followed up the leads (a model).

**How it showed.** Cut off from the store and from the recovered nodes, the old leader went on showing VERIFIED.

**Cause.** Nothing that it can reach knows of the recovery.

**Fix.** None is possible without silencing sound majorities too; see [the design](../marks-that-cannot-mislead.md). The recovery now waits until the operator names those running nodes as lost.

**Cost.** None.

**Test.** `RecoveryRuleTest.aSilentNodeMustBeNamed`, and the expected failure in `OpenSilencesTest`.
