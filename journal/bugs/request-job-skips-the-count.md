# The job of a request skipped a rule

**Found by** a tester (a model).

**How it showed.** A client sent `check` with a job whose CSV source had neither a count nor its `database`. An export with 6 of the table's 10 rows was released.

**Cause.** The gate repeated one of the four rules for a submitted job.

**Fix.** `SubmittedJob` has all four, for `verify` and the gate. An audit permits nothing and must read older jobs, so it is not held to them.

**Test.** `JobOfARequestTest`.
