# The gate took an audited backup for a job's new archive

**Found by** reading [another fix](gate-counts-abandoned-copy.md). No release had the fault.

**How it showed.** For ten minutes after the audit of a backup, another job's gate said that the first job had moved to that backup, and refused a sound release. If the job had really moved, the backup could take the place of its new archive in that check. We saw only refusals.

**Cause.** The audit of another archive leaves a temporary job with the same obligations. `Owing` asked every job for its present archive, temporary or not.

**Fix.** It asks only the lasting ones.

**Cost.** None.

**Test.** `AuditedBackupTest`.
