# An audit passed the loss of rows that were checked after a release

**Found by** a later tester of the deletion gate (a model).

**How it showed.** A released shard took a late file, passed `check`, and was deleted. The archive then lost that file's rows, and `audit` exited with 0.

**Cause.** The archive equalled the release again, and any shard with a release counted as accounted for.

**Fix.** A permit records which rows had been released before it. If it has others, and a run finds only the released ones, the shard is `unaccounted` for `verify`, `status`, the gate and every audit.

**Wrong turns.** The first fix held only for an audit of all shards. That left `verify`, `audit --shards`, and the second, detached audit that follows when the deletion has stopped half way, which a third tester of the operator's tools (a model) found. Any permit with other rows would not do, since a row may be corrected between a certificate and the release.

**Cost.** To take such rows back out of both sides on purpose refuses the shard until it is verified with other rows than the released ones.

**Test.** `AuditResultTest.soIsAReleasedShardThatHasLostWhatWasCheckedSince`, and the first two cases of `UnreleasedLossesTest`
