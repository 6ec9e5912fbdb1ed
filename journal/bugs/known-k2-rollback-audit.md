# An audit passed a release that a rollback had erased

**Found by** the tester of the operator's tools (a model).

**How it showed.** A file system snapshot took the state back to between two releases. `audit` exited 0 although the second shard's
source and archive rows were gone.

**Cause.** Unreleased shards were looked at only in a ledger that knew that it was restored.

**Fix.** In every ledger, a shard without a release is `unaccounted` if its once-listed source is empty, or has lost files since a
VERIFIED. A rollback to before the source's first listing leaves no trace, and looks just like a wave that is still to come.

**Cost.** An export that is deleted without a release makes an audit of all shards exit 3 until the shard has a source again.

**Test.** `AuditResultTest.aSourceThatIsGoneWithoutAReleaseIsNamedUntilItVerifies`, and
`aVerifiedSourceThatIsHalfGoneIsNamedThroughLaterVerdicts`.
