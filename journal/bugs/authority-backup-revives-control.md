# A revoked control node voted again

**Found by** the tester of the operator's tools (a model).

**How it showed.** After `authority/` came from a backup, its lists lacked the node.

**Cause.** The ledger recorded every revocation but a control node's.

**Fix.** It records those too. A node that restarted with an old list still learnt of it only after the first election, in which the revoked node could vote. So each node now keeps the recorded names in its folder, and reads them before it listens. A node that has lost its folder too knows only its list until it has caught up.

**Cost.** The file `node.revoked`.

**Test.** `RevocationTest`.
