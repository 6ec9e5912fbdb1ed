# A file that came and went fails an audit

**Found by** the tester who checks the record (a model).

**How it showed.** A file was added to an unreleased source, a listing saw it, and it was removed. Every file of the last VERIFIED was there, but `audit` exited with 3 and `unaccounted` until the next `verify`.

**Cause.** `AuditRule` held the count of files against the most that any listing had seen. That rule is older than the comparison with the manifest of the last VERIFIED.

**Fix.** Only the manifest decides, since only a VERIFIED's files may be deleted. Two more causes of the same refusal went with it. An audit that is cancelled before it has looked at
a source says `try-again`. A source that gains a file while the audit reads the archive is listed, and held against its manifest, once more.

**Cost.** After a rollback that nothing has noticed, a forgotten release is missed if only its late file was deleted, and every earlier file is still in place.

**Test.** In `CertifiedRowsTest`, `aFileThatCameAndWentIsNoLoss`, `norIsOneThatComesDuringTheAudit` and `aCancelledAuditCallsNoLateFileALoss`.
