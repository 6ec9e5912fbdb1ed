# `cancel` did not reach an audit of a moved archive

**Found by** the tester of clients, access and stress (a model).

**How it showed.** Under `--state`, `cancel` waited while the audit went on.

**Cause.** The audit looked for the signal under the name that it polled, and `cancel` wrote it under the job's.

**Fix.** `CancelSignal` remembers the job of each audit that it starts.

**Cost.** None.

**Test.** `AuditCommandTest.cancelReachesAnAuditOfACopyUnderTheJobsName`.
