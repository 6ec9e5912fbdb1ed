# Each erasure that was given up waited for its turn until the outage ended

**Found by** a tester (a model), who looked for the kind of [the gates' leak](given-up-gates-keep-threads.md).

**How it showed.** With no worker connected, an `erase` whose caller had left kept its thread on the leader. After the outage each such request would have listed and read the archive in turn, ahead of any run, only to record nothing.

**Cause.** An erasure asked whether its caller still waited only before it began, and before its entry.

**Fix.** It also asks while it waits for a job's archive, and gives up its place. Its staged values are then deleted as after any failure.

**What remains.** The one erasure of a job that already has its turn finishes that look. So does the upkeep after a withdrawal, since its act is recorded.

**Test.** `GateFaultsTest.erasuresThatAreGivenUpDoNotWaitForTheirTurn`.
