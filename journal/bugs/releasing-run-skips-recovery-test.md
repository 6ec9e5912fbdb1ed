# A run that releases skipped the test for a recovery

**Found by** the checker of changed tests, by reading (a model).

**How it showed.** `POST /v1/verify` with `release: true` recorded its releases although the leader could no longer read the marks, or a state had lost a witness. Old control nodes that ran on through a recovery could thus
release a source, and the recovered ledger would owe none of its rows.

**Cause.** The test was made for each request and its reply, but such a request is answered when its run begins, and the run releases hours later.

**Fix.** `CustodyStep` records every certificate, check and release, and now rules out a recovery itself, after all other facts and just before the record. A first fix had counted the request as a deletion. That guarded only the run's start, and is gone.

**Cost.** One more reading of the marks in each gate, whatever its number of shards.

**Test.** `ReleasingRunTest`.
