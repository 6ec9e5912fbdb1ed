# An audit did not see shards that were added since the bundle

**Found by** the tester of the operator's tools (a model).

**How it showed.** After a restore, `audit` exited 0 with "1 of the job's 1 shards" for a job file of two, whose second shard had lost
its released rows.

**Cause.** The audit looked only at the kept job's shards.

**Fix.** An audit of a whole job accounts for the shards of the kept job and of the job file. In a restored ledger, one that the ledger
does not know is `unaccounted`.

**Cost.** None.

**Test.** `AuditCommandTest.aRestoredStateKnowsNothingOfShardsThatWereAddedSinceItsBundle`.
