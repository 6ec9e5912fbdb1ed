# Three old nodes signed a release after a recovery

**Found by** a tester of recoveries (a model).

**How it showed.** All old control nodes ran on without the work store, while another site recovered. They passed `check`, and signed a release that the recovered ledger never learnt of.

**Cause.** Only the need for a mark held old nodes back, and an entry that every node holds needs none.

**Fix.** Each request that permits a deletion or ends an obligation [reads the marks anew](../epoch-lease.md), before its work and before its reply.

**Cost.** Two readings of the marks for each such request. These requests fail while no control node can read the work store.

**Test.** `SupersededNodesTest.allNodesWithoutTheWorkStoreAnswerButPermitNoDeletion` and `LeaderServiceTest`.
