# Audits pushed erasures out of the history, and restored acts never entered it

**Found by** a tester of 0.7.0 (a model).

**How it showed.** After 100 audits, or after a restore into a new ledger, `history` did not say who had given up rows.

**Cause.** The history had only its own events. Those of erasures shared 100 places with audits, and a bundle has none.

**Fix.** `history` also lists each act in custody or its volumes that has no event, and each retired release. That brings back what 0.7.0 has dropped. With the passphrase, `inspect-evidence` lists the acts of a bundle. See [joining histories](../joining-histories.md).

**Cost.** `history` reads one object of the work store for each 16 shelved erasures. If a wipe has taken those, it shows only their ids until a bundle is restored.

**Test.** `LastingHistoryTest`, and `KeptStatesTest` for a state and bundles of 0.7.0.
