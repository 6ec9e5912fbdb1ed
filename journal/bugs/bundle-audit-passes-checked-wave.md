# A bundle knows nothing of a wave that was only checked

**Found by** the fourth tester of the deletion gate (a model).

**How it showed.** After a release, later rows passed `check`, were deleted, and were lost from the archive. `audit --bundle`, and an audit after `restore`, exit with 0.

**Cause.** A bundle carries releases, and no passed checks.

**Fix.** A shard's last release carries the digest of the rows that were certified after it, into the bundle and from there into the ledger. An archive
that equals only the release is then `unaccounted`. Such an export has format 3, which earlier builds refuse. Every other keeps format 2.

**Wrong turns.** Whole permits in a bundle would need their manifests too, or the gate would take those for lost and refuse sound jobs.

**Cost.** Ledger format 5. A bundle from before the check still knows nothing of it. A shard without a release is [another bug](bundle-audit-passes-checked-shard.md).

**Test.** `UnreleasedLossesTest.norDoesAnAuditAfterARestore` and `StoredFormatsTest.whatFormat5AddedIsKept`
