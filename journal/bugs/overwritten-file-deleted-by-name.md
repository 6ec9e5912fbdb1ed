# A file that was overwritten after its release was deleted

**Found by** the author of the list of risks (a model).

**How it showed.** An exporter wrote a file anew under its old name, between `release` and the deletion. The manual's recipes deleted it, with rows that nobody had compared.

**Cause.** A release gave only names, although it knew each file's checksum. We had argued that nothing can tell, since the change follows shardproof's last request. But the deletion is a request too.

**Fix.** `release --out` also saves `shard-N.files.jsonl`. The manual's recipe for S3 sends each ETag as a condition, and a new one for disks renames, hashes and then removes each file.

**Trials.** With a wrong ETag, SeaweedFS 4.18 answered `PreconditionFailed` to both DeleteObject and DeleteObjects. MinIO of January 2025 deleted the object both times. Amazon documents the condition, and was not tried. A local file's version cannot serve as the guard, because the rename changes it.

**What remains.** The plain list is still printed, for existing scripts. A writer that keeps a local file open can write to it after it was hashed.

**Cost.** The local recipe reads each file again, and starts three processes for it. The client holds a shard's manifest entries, and not only their names.

**Test.** `GuardedDeletionTest` runs both recipes as printed.
