# Only a sample of files was asked for its expiry

**Found by** an earlier review, and repeated by the tester of the stores (a model).

**How it showed.** A shard with 1,500 files was released although 476 of them expired.

**Cause.** The gate asked about 1,024 files a shard.

**Fix.** Every file is judged. On Amazon and MinIO, one that no lifecycle rule covers needs no request.

**Cost.** Otherwise one HEAD for each file with the shard's rows, at each check: about 47,000 a shard at the target size, and the whole
archive where files mix shards. It was not timed.

**Test.** `eachOfAShardsManyFilesIsAskedWhenItExpires` in `LastingArchiveTest`.
