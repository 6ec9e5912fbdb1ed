# The rollback witness misses two rollbacks

**Found by** the second tester of the ledger (a model).

**How it showed.** A rollback after a killed `release` forgot that release, and one to before a `mv` of the state let a voided certificate pass.

**Cause.** The witness was renewed only when a command opened and closed the state, and was named after the folder's path.

**Fix.** The witness is renewed after every commit, before its answer. It is named after a random id in the folder, which moves with it, and which a copy or a rollback replaces. A second file says which id was last seen at each path.

**Wrong turns.** Naming it after the deployment was dropped on paper: a backup that is tried out elsewhere grows, and would have voided the original.

**Cost.** Two more flushes for each commit under `--state`, and the file `ledger/branch`.

**Test.** `LostLedgerTest` and `RollbackWitnessTest`.
