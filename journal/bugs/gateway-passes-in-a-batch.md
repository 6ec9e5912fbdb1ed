# A served source passed beside a shard that had a real copy

**Found by** the fourth tester of the deletion gate (a model).

**How it showed.** A shard whose source folder a gateway served as the archive was refused alone, but printed by `release --shards 0-1`.

**Cause.** The gate pooled all shards' files. Not all of them had their objects' times, and only the pool's first file was watched.

**Fix.** Each shard is judged by its own files.

**Cost.** The first fix searched the manifest for each shard, which [stalled the gate](gate-time-grows-with-shards.md).

**Test.** `ServedFolderTest.eachShardOfABatchIsJudgedByItself`.
