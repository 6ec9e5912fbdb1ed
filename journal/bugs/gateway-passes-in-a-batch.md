# A served source passed beside a shard that had a real copy

**Found by** the fourth tester of the deletion gate (a model).

**How it showed.** A shard whose source folder a gateway served as the archive was refused alone, but printed by `release --shards 0-1`.

**Cause.** The gate pooled all shards' files. Not all of them had their objects' times, and only the pool's first file was watched.

**Fix.** Each shard is asked about by itself. A gateway that serves only some of one shard's files is still missed.

**Cost.** With one side local and the other on S3, a check reads the archive's manifest twice for each shard, in place of twice in all. That was not timed.

**Test.** `ServedFolderTest.eachShardOfABatchIsJudgedByItself`.
