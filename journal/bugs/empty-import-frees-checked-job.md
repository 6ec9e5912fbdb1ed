# An export without a release let a checked job be forgotten

**Found by** the tester of the audits' fixes (a model).

**How it showed.** Through the API, a job's export from before any release was imported after a `check`. `forget`, which had been refused, then succeeded.

**Cause.** The restored job inherits the permits, but not the fact that one has passed a check. Any other export has a release, which refuses `forget` too.

**Fix.** An export without a release replaces no job. `bundle` never makes one.

**Cost.** None.

**Test.** `CertifiedRowsTest#anExportWithoutAReleaseReplacesNoCheckedJob`
