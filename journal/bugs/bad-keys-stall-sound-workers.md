# One worker with wrong keys stalls two sound ones

**Found by** the fourth tester of the record (a model).

**How it showed.** Of three workers, one had a wrong secret, and the store denied the leader too. `verify` did not end. 0.5.0 passes.

**Cause.** Two nodes that see files face two that fail, which is no quorum.

**Fix.** A look tells a denial from a store that does not answer. While the leader has never seen the folder, a node that is denied has no vote, as if it were
stopped. That does not free a worker that was set aside. A worker that fails where others see files also raises no doubt about an empty folder, which had refused the audit of a deleted source.

**Cost.** The workers' protocol has one more field. If the real store denies every node that reaches it, from before the leader's first look, workers on an older copy
[are believed](no-node-answers-from-the-real-store.md). Two sound workers still wait beside one that gets no answer if the leader gets none either, since an outage looks just so.

**Test.** `WorkerViewsTest.aWorkerWithoutRightsStopsNoOtherThoughTheLeaderHasNoneEither`, and the first four of `ViewRuleTest`.
