# The rollback witness misses two rollbacks

**Found by** the second tester of the ledger (a model).

**How it showed.** A rollback after a killed `release` forgot that release, and one to before a `mv` of the state let a voided certificate pass.

**Cause.** The witness is renewed only when a command opens and closes the state, and is named after the folder's path.

**Fix.** Open. Renew it before each answer that releases or voids, and name it after the deployment.

**Cost.** None.

**Test.** None yet.
