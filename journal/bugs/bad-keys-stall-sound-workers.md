# One worker with wrong keys stalls two sound ones

**Found by** the fourth tester of the record (a model).

**How it showed.** Of three workers, one had a wrong secret, and the store denied the leader too. `verify` did not end. 0.5.0 passes.

**Cause.** Two nodes that see files face two that fail, which is no quorum.

**Fix.** Open, and not attempted. The two that fail could be the ones at the real store, so the false passes that this rule ended were worse.

**Cost.** None.

**Test.** `ViewRuleTest.twoSoundWorkersGoOnBesideOneThatIsDeniedLikeTheLeader`, which is expected to fail.
