# After an empty shard, a hung check of keys would get no copy for days

**Found by** a tester (a model), by reading. No run has shown it.

**How it would show.** A job has an empty or tiny shard, and one of two million rows, whose one check of keys hangs on a worker's mount. The run waits for that worker, although others are idle.

**Cause.** [A check's patience grows with its rows](../locating-keys.md#barriers), in proportion to those of the checks that have ended. But no task counts as taking less than a tick.
So a check without rows gave two ticks of patience to each row of the next one, or over four days in all.

**Fix.** Each check counts as two million rows more, which is about what it searches in a tick. That one is now copied after 2.4 s, and the largest possible one after 202 s.

**Test.** `StragglerDetectorTest.theCheckOfAnEmptyShardGivesAHungOneNoEndlessPatience`.
