# One `verify` counted twice

**Found by** a tester who followed up the leads (a model).

**How it showed.** Its repeat put the first job file back over a colleague's edit.

**Cause.** The client repeats a request whose reply is lost, and nothing told the repeat from a new request.

**Fix.** The client names each `verify`, `forget`, `cancel` and `restore` in an `Idempotency-Key` header. The ledger remembers the last 10,000 names,
and answers a repeat without applying it.

**Cost.** Ledger format 4.

**Test.** `RepeatedRequestsTest.aVerifyUndoesNoLaterEdit` and `ClusterClientTest.repeatsAWriteUnderItsOwnNameAndGivesTheNextAnother`.
