# An audit recorded a pass after a withdrawal

**Found by** a model, as a developer, from the lead that `RecordAudit` has no fence.

**How it showed.** An erasure was withdrawn after an audit's reads and before its record. The audit passed, although the rows were gone and owed again.

**Cause.** The audit looked for withdrawals only at the end of its reads.

**Fix.** It looks again when it writes its report, and answers `try-again`. A withdrawal that is still on its way through the log has had no answer either, so the audit counts as the earlier of the two. An obligation that arrives meanwhile needs no fence, since an audit speaks of the time of its start.

**Cost.** None.

**Test.** `InterruptedActTest.anAuditPassesNothingOnAnErasureThatWasWithdrawnAfterItsReads`.
