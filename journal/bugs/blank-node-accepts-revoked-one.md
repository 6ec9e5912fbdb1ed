# A control node without its folder accepted a revoked one

**Found by** a review of the fix that keeps revoked nodes out after a restart (a model).

**How it showed.** A node started on a new disk, with a list `revoked` from before a control node's revocation. It answered that node, and would have taken its word for who leads.

**Cause.** The ledger was the only other place that knew, and a node learns the ledger from its peers.

**Fix.** Each node keeps a notice of every recorded revocation in the work store. A starting node reads them before it opens a port, and refuses those names until its own ledger is current.
It records none of them, since a worker can write to the store, and could otherwise revoke every control node for good.

**What stays.** If the notices are deleted too, or the store does not answer within five seconds, nothing that a lone node can read tells of the revocation. Refusing everybody until then would hide from the operator why the node
waits, and would keep a sound replacement out while the store is down. A revoked node that runs unchanged code gains nothing by this: without a majority it commits no barrier, and the marks show that its log is behind.
Asking a majority of the other nodes for their lists would close the gap for the log's port. That changes the rule of admission, and was not built.

**Cost.** Once anything is revoked, each node lists one more folder every five seconds. A start waits for that listing as long as for its trial write, and at the same time.

**Test.** `RevocationNoticesTest`, with an expected failure for what stays.
