# A restored release of 0.3.0 could not be audited

**Found by** the tester of the operator's tools (a model).

**How it showed.** After the job had gained an optional column, `audit` exited with 3 on a whole archive.

**Cause.** The release's terms were worked out from the kept job, which no longer proved them.

**Fix.** They are worked out from the bundle's own job.

**Cost.** None.

**Test.** `OldTermsTest`.
