# Advice suggested `retire` where only a second worker was missing

**Found by** a tester (a model), after a hint from the author of [the second look](../counting-listers.md). This was during the work on 0.9.0.

**How it showed.** A cluster with one worker verified a job with extra keys, beside another job's archive on a file server. After 10 s the shard was refused with the advice to verify the other job again, or to `retire` its shards. That job's rows were sound, and neither the cause nor the cure was named.

**Cause.** A missing second look counted as rows that were not found.

**Fix.** `AdviceRule` tells the two apart. It keeps the rows in both cases, but now names the second worker and `one-store`. The wait of 10 s remains, since the second worker may be restarting.

**Test.** `SecondWorkerTest#adviceThatLacksASecondLookAtAnotherJobsHomeSaysSo`
