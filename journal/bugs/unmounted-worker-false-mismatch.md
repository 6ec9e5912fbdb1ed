# A worker without the archive's mount made equal sides a MISMATCH

**Found by** the tester of the stores (a model).

**How it showed.** Every key was listed as missing.

**Cause.** One worker's empty listing was believed.

**Fix.** [The nodes' views are compared](../comparing-views.md), and that worker gets none of the job's tasks. A worker also reports a mount that it has lost since.

**Cost.** See that page.

**Test.** `WorkerViewsTest.theOnlyWorkerIsNotBelievedAgainstTheLeaderUntilItIsMended` and `aMountThatFailsDuringAListingVoidsNothing`.
