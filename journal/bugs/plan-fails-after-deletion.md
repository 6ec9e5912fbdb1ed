# `plan` called a job unready once its first wave was deleted

**Found by** a tester (a model), who followed the manual on the unpacked release.

**How it showed.** `plan` exited with 3 for the missing files of released shards, while `verify` exited with 0.

**Cause.** `plan` looked only at the stores, where a released source looks like a lost one.

**Fix.** `plan` takes `--state` or `--server`, and then lets the files of released shards be gone. Without either it still exits with 3, and says to give one. Making every absent source a mere note was rejected, since a mistyped path would then pass.

**Cost.** With released shards among them, the counts of the database only bound the rows from both sides.

**Test.** `PlanAfterReleaseTest`.
