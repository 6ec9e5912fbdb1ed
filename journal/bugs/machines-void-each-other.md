# Two machines voided each other's verdicts for ever

**Found by** the tester of the cluster's fixes (a model).

**How it showed.** Two machines with their own home folders shared a `--state`. After one restore from a backup, every change of machine voided all verdicts again.

**Cause.** A restore begins a new branch of the log. The other machine's witness knew another branch at that path, took that for a rollback, and began a further one.

**Fix.** The state lists the branches that it has grown from, and a witness that knows one of those sees no rollback. A rollback takes the list back too, so a lost branch is never on it.

**Cost.** One more small file. A machine that knew a branch which the restore lost still voids once.

**Test.** `SharedWitnessTest.norToAMachineWhoseWitnessWasOutOfReach`.
