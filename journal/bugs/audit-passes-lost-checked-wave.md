# An audit passed the loss of rows that were checked after a release

**Found by** a later tester of the deletion gate (a model).

**How it showed.** A released shard took a late file, passed `check`, and was deleted. The archive then lost that file's rows, and `audit` exited with 0.

**Cause.** The archive equalled the release again, and any shard with a release counted as accounted for.

**Fix.** A permit records which rows had been released before it. If it has others, and an audit of all shards finds only the released ones, the shard is `unaccounted`. `verify` and `audit --shards` still report only on the release.

**Wrong turns.** Any permit with other rows would not do, since a row may be corrected between a certificate and the release.

**Cost.** To take such rows back out of both sides on purpose fails that audit for good, as it would after their release.

**Test.** `AuditResultTest.soIsAReleasedShardThatHasLostWhatWasCheckedSince`
