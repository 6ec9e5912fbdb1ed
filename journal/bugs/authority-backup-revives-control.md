# A revoked control node voted again

**Found by** the tester of the operator's tools (a model).

**How it showed.** After `authority/` came from a backup, its lists lacked the node.

**Cause.** The ledger recorded every revocation but a control node's.

**Fix.** It records those too. A node that restarts with an old list learns of it once it has applied the entry, so the revoked node can still vote in that first election.

**Cost.** None.

**Test.** `RevocationTest`.
