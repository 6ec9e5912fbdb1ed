# One `forget` removed a job twice

**Found by** the tester of the cluster under faults (a model).

**How it showed.** After a fail-over it removed the job that a colleague had since verified anew.

**Cause.** The client repeats a request whose reply is lost, and nothing told the repeat from a new request.

**Fix.** The client names each `verify`, `forget`, `cancel` and `restore` in an `Idempotency-Key` header. The ledger remembers the last 10,000 names,
and answers a repeat without applying it.

**Cost.** Ledger format 4.

**Test.** `RepeatedRequestsTest.aForgetLeavesTheNextJobOfItsName`.
