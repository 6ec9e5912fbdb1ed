# An unfinished batch above the shards passes

**Found by** the second tester of the input (a model).

**How it showed.** Under `src/{*}/shard={shard}/`, a batch without its sibling's `_SUCCESS` was VERIFIED and released.

**Cause.** Markers are compared only below a last wildcard, within one shard.

**Fix.** Open. Compare them among all folders that one prefix of the pattern matches.

**Cost.** None.

**Test.** `scripts/known-bugs unfinished_batch_above_the_shards`, expected to fail.
