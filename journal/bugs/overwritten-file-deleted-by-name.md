# A file that was overwritten after its release was deleted

**Found by** the author of the list of risks (a model).

**How it showed.** An exporter wrote a file anew under its old name, between `release` and the deletion. The manual's recipes deleted it, with rows that nobody had compared.

**Cause.** A release gave only names, although it knew each file's checksum. We had argued that nothing can tell, since the change follows shardproof's last request. But the deletion is a request too.

**Fix.** `release --out` also saves `released.files.jsonl`. The manual's recipe for S3 sends each ETag as a condition, and a new one for disks hashes each file just before it removes it.

**Trials.** With a wrong ETag, SeaweedFS 4.18 answered `PreconditionFailed` to both DeleteObject and DeleteObjects. MinIO of January 2025 deleted the object both times. Amazon documents the condition, and was not tried. 

**Wrong turns.** A tester (a model) broke the first version twice. It had a list for each shard, and the manual ran them all, so an old list deleted an export that had been brought back for a repair. Now each command replaces the one list.
It also renamed a local file before hashing it, which left no gap at all. But an interruption then left a changed file in the source, and no further release would pass.

**What remains.** The plain list is still printed, for existing scripts. A local file can still change between the last look at it and `rm`.

**Cost.** The local recipe reads each file again, and starts three processes for it. The client holds a shard's manifest entries, and not only their names.

**Test.** `GuardedDeletionTest` runs both recipes as printed.
