# A job that was not restored lost its last copy

**Found by** a tester (a model).

**How it showed.** A state with two released jobs was lost, and only one was restored. A third job then released the other's archive without one of its columns, although the account's checkpoint recorded that release. With no bundle at all, `verify` began a new ledger without a word, and listed released rows as plain `extra`.

**Cause.** A checkpoint of another deployment whose job was wholly absent was `FOREIGN`, and the client ignored that. So lacking one obligation stopped the gate, and lacking all did not.

**Fix.** A comparison names the absent jobs that had not been forgotten. If the checkpoint is of this very state folder or cluster, gates and audits exit with 3, and the ledger counts as restored, so that its reports say to keep `extra` rows.

**Options that lost.** Holding every ledger to all of an account's checkpoints would stop unrelated ledgers.

**Cost.** Whoever deletes a state folder to start over must delete its checkpoint too. A new ledger in another place is still not guarded against a job that it lacks altogether.

**Test.** `RolledBackStateTest.aJobThatIsNotRestoredStopsTheGatesOfTheOthers` and the tests around it.
