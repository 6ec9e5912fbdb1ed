# On SeaweedFS a deleted archive file left its shard VERIFIED

**Found by** the tester of the stores (a model).

**How it showed.** A file was deleted after versioning had been turned on. SeaweedFS went on listing it, `release` met the 412 only by
its sample, and `verify` still exited with 0.

**Cause.** The listing was believed over ten answers, and the probe's failure was forgotten with the request.

**Fix.** On any store but Amazon and MinIO, the gate asks for every file of the shard. A file that is listed but lastingly absent is
reported like a failed read, so its scan is dropped and the job is in doubt.

The verdicts that were being checked are voided too.

**Wrong turns.** The doubt alone stopped every release, but `verify` still showed VERIFIED for a shard whose file was known to be gone.

**Cost.** One HEAD a file at each check. Until a check or an audit meets the file, the verdict stands, since the listing does not
change.

**Test.** `LastingArchiveTest`, `RetentionTest`.
