# A control node without its folder accepted a revoked one

**Found by** a review of the fix that keeps revoked nodes out after a restart (a model).

**How it showed.** A node started on a new disk, with a list `revoked` from before a control node's revocation. It answered that node, and would have taken its word for who leads.

**Cause.** The ledger was the only other place that knew, and a node learns the ledger from its peers.

**Fix.** Each node keeps a notice of every recorded revocation in the work store. A starting node reads them before it opens a port, and refuses those names until its own ledger is current.
It records none of them, since a worker can write to the store, and could otherwise revoke every control node for good.

That left a node open whose store was wiped or down, which is just when no leader can be elected without the revoked node. So each node's state now carries the names that its ledger has revoked. A starting node heeds
them like notices, and drops the revoked node's answer from the same round. It passes on only what it has recorded itself, so no false name can circle among waiting nodes. The rule of admission is the same: a node only
hears less, which the model already allows at any moment.

**What stays, and why.** A node that reaches no peer that knows, and gets no notice from the store, accepts the revoked one. Let A be that node, and B and C the others. In one history C was revoked. In another nobody was, B's
disk is lost, and the operator recovers from C, with A on an empty folder. A's folder, its list and the wiped store are the same in both, B is silent in both, and a stolen C can say what the sound one says.
A must follow C in the second history, or no cluster could be recovered, so it does in the first.

A revoked node that runs unchanged code gains nothing by this. Without B it commits no barrier, admission by the marks needs B's mark, and a recovery needs the operator to name B as lost. A revoked token gets only the node's health from A.

**Rejected.** Taking a barrier only once a majority of the other nodes has answered. That would keep a sound node out in a partial partition, and a stolen node would claim a recovery instead.

**Cost.** Once anything is revoked, each node lists one more folder every five seconds, and each state carries the names. A start waits for that listing as long as for its trial write, and at the same time.

**Test.** `RevocationNoticesTest`, with an expected failure for what stays.
