# An audit passed over a checked source that had been replaced

**Found by** a later tester of the operator's tools (a model).

**How it showed.** A shard passed `check` and was deleted. The next export had as many files, the archive lost the shard, and `audit` exited with 0. A key that the export used again was `altered`, without the advice to keep it.

**Cause.** The audit compared only the counts of files.

**Fix.** An audit holds each changed source against the manifest of its last VERIFIED, certified or not. If a file has gone or has another version, the shard is `unaccounted` until it is VERIFIED again. A changed source that was certified also gets that advice.

**Wrong turns.** The first fix compared only the digests of listings, and only for certified sources. It refused a source that had merely gained a file, and passed one that was only VERIFIED.

**Cost.** One pass over the changed pages of a manifest. If that manifest is lost, a late file fails the audit until `verify`.

**Test.** `AuditResultTest.aCheckedSourceThatGaveWayToAsManyFilesIsUnaccounted`, and `UnreleasedLossesTest.aSourceThatHasOnlyGainedFilesIsToldFromOneThatGaveWayToMore`
