# Another shard's unfinished batch contradicted a release

**Found by** the third tester of input (a model).

**How it showed.** A running batch that held only shard 1 refused shard 0, which 0.5.0 had released.

**Cause.** A batch above the shards' folders refuses every shard, in the words that were taken for a batch of the shard's own files.

**Fix.** That refusal has its own words, and is not held against a release.

**Cost.** None.

**Test.** `ReleasedBatchTest`.
