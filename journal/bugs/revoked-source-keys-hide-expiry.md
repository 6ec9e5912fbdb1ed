# Revoked keys of a source hid from an audit that the archive expires

Found while mending [an audit that waited for ever](audit-waits-for-gone-source.md), before any release had the fault.

**Symptom.** The archive lay under the source's prefix in another bucket, one of its files had an expiry date, and the source's keys were revoked. The audit passed, with only a warning that it could not confirm that the archive will last.

**Cause.** One task asks for the files' dates, and then whether the source's bucket replicates deletions. Keys that were turned away counted as the worker's own fault, which ended the task and threw away the dates.

**Fix.** Unless a deletion is to follow, that fault is noted beside the dates, like any other question that the store does not answer.

**Test.** `KeysAndReplicasTest.anAuditFindsAnExpiringFileAlthoughTheKeysOfTheSourceAreRevoked`.
