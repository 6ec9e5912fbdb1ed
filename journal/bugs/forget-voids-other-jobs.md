# Forgetting one job voided every verdict of every job

**Found by** the tester of the cluster under faults (a model).

**How it showed.** A late verdict for shard 3 met a new job of the same name with two shards.

**Cause.** Entries named their job only by its name, and one that breaks off voids everything.

**Fix.** An entry carries its job's id, and changes nothing if that job is gone.

**Cost.** Ledger format 4.

**Test.** `FencedEntriesTest.aLateEntryOfAForgottenJobTouchesNeitherItsSuccessorNorAnyOther`.
