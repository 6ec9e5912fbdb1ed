# An audit under another shard rule reported lost rows

**Found by** the tester of the operator's tools (a model).

**How it showed.** `audit JOB --bundle` with `count: 4` for a release under `count: 2` gave MISMATCH for an untouched archive.

**Cause.** The job file was held against the release's columns, key and range, but not its placing.

**Fix.** `AuditRule.difference` also refuses a rule, count or map under which the shard loses a value.

**Cost.** None.

**Test.** `AuditResultTest.aJobFileWithOtherTermsIsRefusedWhereverTheArchiveLies`.
