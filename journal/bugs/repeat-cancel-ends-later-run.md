# One `cancel` counted twice

**Found by** a tester who followed up the leads (a model).

**How it showed.** Its repeat ended a run that a colleague had started since.

**Cause.** The client repeats a request whose reply is lost, and nothing told the repeat from a new request.

**Fix.** The client names each `verify`, `forget`, `cancel` and `restore` in an `Idempotency-Key` header. The ledger remembers the last 10,000 names,
and answers a repeat without applying it. One entry ends the runs of a job and of its audits.

**Cost.** A `cancel` on a cluster writes an entry even if nothing runs.

**Test.** `RepeatedRequestsTest.aCancelEndsNoLaterRun`.
