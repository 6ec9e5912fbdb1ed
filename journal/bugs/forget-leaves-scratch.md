# A fail-over during `forget` left the scratch for good

**Found by** the tester of the cluster under faults (a model).

**How it showed.** Nothing named the folder any more.

**Cause.** Only the leader's memory held the pending deletion.

**Fix.** The ledger keeps a removed job's id until its scratch is gone. Each new leader, and each repeat, finishes the work.

**Cost.** One more entry for each removal.

**Test.** `RepeatedRequestsTest.theScratchOfAJobWhoseLeaderDiedAsItForgotItStillGoes`.
