# A superseded node that lacked a mark and a peer advised `--recover`

**Found by** a model, as a tester.

**How it showed.** Such a node advised a recovery, and then refused it.

**Cause.** A node that cannot tell who is revoked gives that reason before all others, and its cures include a recovery.

**Fix.** A later epoch in the work store comes before that reason too.

**Cost.** None.

**Test.** `SupersededNodesTest.anOldNodeThatDoesNotKnowWhoIsRevokedAdvisesNoRecovery`.
