# An audit over the API passed rows that it had not read

**Found by** the tester of clients, access and stress (a model).

**How it showed.** A `cancel` ended an audit before it listed. The documented result, the status of the reply's job, was the old
VERIFIED, though a released row was gone.

**Cause.** Only the command discarded older verdicts.

**Fix.** The reply names the audit itself, and the service answers a status of that name by `AuditRule`. See [the
design](../audit-results.md).

**Cost.** The reply's job no longer has the kept job's name. The new field `recorded` says what that name used to.

**Test.** `AuditResultTest.anAuditThatEndsBeforeItHasReadPassesNothing`, and `AuditRuleTest`.
