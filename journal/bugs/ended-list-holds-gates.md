# A list of keys that had ended held up all gates

**Found by** a model, as a tester of a fix, with `ended_list_holds_gates`.

**How it showed.** An audit came while a repeated `offenders --all` fetched its list. Another job's `certificate` then took 301 s in place of 2.

**Cause.** The list's [precedence](offenders-all-starved-by-other-job.md) watched the lease in a session that the audit had replaced, and whose clock had stopped.

**Fix.** It watches the job's present session.

**Cost.** None.

**Test.** `FullListBesideAuditsTest.suchAListHoldsUpNoGateOnceItHasEndedAfterAnAudit`.
