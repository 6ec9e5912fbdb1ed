# Any source file ended an audit's warning of a forgotten release

**Found by** the tester of the operator's tools (a model).

**How it showed.** After a restore, one new source file, or a file outside the range (`range_hides_forgotten_release`), let `audit`
exit 0 although a forgotten release's rows were gone.

**Cause.** A source file was taken as proof that the shard had never been released.

**Fix.** After a restore, a shard without a release is `unaccounted` until it is VERIFIED. Counting only new files would not have cured
the case of a range.

**Cost.** After a restore, an audit of all shards exits 3 until the unreleased shards have been verified.

**Test.** `AuditResultTest.afterARecoveryOnlyAVerdictAccountsForAShard`.
