# A reader could void every verdict

**Found by** a tester (a model).

**How it showed.** A reader ran `status` on a clone of the cluster, and then on the cluster itself. Every verdict of the sound original became VOID.

**Cause.** The ledger recorded a recovery for any genuine checkpoint that was ahead, whoever showed it.

**Fix.** Only an operator's checkpoint is recorded. A reader's is answered as `AHEAD`, and its command exits with 3.

**Options that lost.** A mere warning would show that reader a VERIFIED which it has seen voided.

**Cost.** A rollback that only readers have noticed stays unrecorded until an operator uses their account.

**Test.** `RolledBackClusterTest.onlyAnOperatorThatSawALostReleaseVoidsTheVerdictsAndNoAuditPassesWithoutTheBundle`.
