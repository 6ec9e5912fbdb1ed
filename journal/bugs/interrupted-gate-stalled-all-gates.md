# An interrupted gate kept all other gates waiting

**Found by** a tester (a model).

**How it showed.** A gate was overtaken, and so took precedence. Its caller left while it waited for a slow store. Every other job's gate then waited for that store, or for five minutes.

**Cause.** `CustodyStep` took the kind of ticket that is meant for a run, which has no caller. An erasure's ticket already ended with its caller.

**Fix.** The gate's ticket ends within a tick of its caller's leaving. Safety does not rest on precedence, but on the ledger's fence.

**Test.** `OpenWaitsTest.anInterruptedGateHoldsUpNoOther`, which failed as a known bug before.
