# An unfinished batch above the shards passes

**Found by** the second tester of the input (a model).

**How it showed.** Under `src/{*}/shard={shard}/`, a batch without its sibling's `_SUCCESS` was VERIFIED and released.

**Cause.** Markers are compared only below a last wildcard, within one shard.

**Fix.** Folders are compared from the first `{*}` down, and a marker at any depth marks its batch. A folder above several shards is judged for each
of them and as a whole, since a batch that broke off may lack a shard's folder altogether. One shard's own marker accuses no other shard.

**Cost.** An export in which only some batches or partitions ever had a marker is refused until the markers are even.

**Test.** `ListingCheckTest.refusesWhatThePathsShow`.
