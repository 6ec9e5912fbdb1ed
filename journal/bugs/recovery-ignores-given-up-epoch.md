# A recovery on a new work store went back to epoch 0

**Found by** a model, as a tester of recoveries and upgrades, with `ignored_recover_locks_clients_out` and `recover_is_ignored_on_new_store`.

**How it showed.** After two recoveries, a node with an empty disk and a new store was given `--recover` and `--lost epoch:2`. It served epoch 0, which clients refused.

**Cause.** A node recovers only if it cannot open otherwise, and took the new epoch's number from disks and marks alone.

**Fix.** A node that is told of a later epoch always recovers, into the one after it. Any other node that opens without a recovery says that it has dropped the option. Recovering there would drop what the other nodes, which know nothing of the option, have reported meanwhile. Their ledger counts as restored.

**Test.** `RecoveryFromNothingTest.theNewEpochFollowsTheOneThatTheOperatorGivesUp`
