# `retire --shards` passed over a shard that the job lacks

**Found by** a model, as a tester.

**How it showed.** `--shards 0,7` on a job of one shard retired shard 0, named just that, and exited with 0. `withdraw` did the same.

**Cause.** The act took the obligations of each named shard, and an unknown shard simply had none.

**Fix.** Both commands refuse such a shard, and end nothing. A shard that an edit has taken from the job can still be named while it has obligations.

**Cost.** None.

**Test.** `AbsentShardTest`.
