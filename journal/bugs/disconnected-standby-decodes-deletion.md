# A disconnected standby could carry a deletion to the archive

**Found by** a model that read the journal and the code.

**How it showed.** `--sql delete` passed on a server with a logical WAL that showed no standby.

**Cause.** The check looked for signs of a standby, and a disconnected one leaves none.

**Fix.** From PostgreSQL 16 on, a logical WAL always needs `--sql-allow standby-slots`.

**Cost.** So do such servers that have no standby.

**Test.** `DecodingSlotsTest#aStandbyThatLeavesNoSignCountsTooButDecodesNoDrop`
