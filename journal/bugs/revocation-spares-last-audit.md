# A passed audit outlives the revocation of a worker

**Found by** a model, as a tester.

**How it showed.** Every verdict is void, but `status` still shows the last audit as passed.

**Cause.** A revocation voids verdicts and task results, and the audits' reports are neither.

**Fix.** Open. This cure passed its own test and those of the stored formats: `JobLedger.revoke` turns each VERIFIED finding of the kept reports into `try-again`, and clears `auditedAt`. Failures stay, since dropping the reports would end their alarms. It changes a command's effect, so it needs ledger format 11, and it was left out because no tester had tried that format.

**Cost.** Audit again after a revocation, as the manual says.

**Test.** `OpenRevokedAuditTest`, which is expected to fail.
