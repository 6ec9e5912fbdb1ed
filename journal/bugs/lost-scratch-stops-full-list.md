# After one loss of scratch, `offenders --all` kept giving up

**Found by** the tester of the cluster under faults (a model).

**How it showed.** With 150 MISMATCH shards, it exited with 3 again and again: "the work store keeps losing objects".

**Cause.** A round learnt only of the first task's lost objects, and there are 24 rounds.

**Fix.** Every task of `BucketJoins` reports to the round's `TaskFailures`, as those of the drill-down do.

**Cost.** None.

**Test.** `FullListAfterLossTest`.
