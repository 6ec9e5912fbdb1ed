# Checkpoints lost track of a job's older bundles

**Found by** a tester (a model).

**How it showed.** In one case a new ledger passed a gate before its restore. In the other, the first bundle after an upgrade had no chain, and the job was restored later. The audit of an outdated bundle then passed, although the account had seen a later release.

**Cause.** A head named one root. The restore superseded the only checkpoint by which those bundles were recognised.

**Fix.** A head also names the roots of the histories that restores have joined to it, and the deployments that made their bundles. A bundle with a chain takes the place of the links by which the ledger had counted one without, since no other ledger has those.

**Cost.** A few bytes in each checkpoint.

**Test.** `RolledBackStateTest.aGateBeforeTheRestoreLeavesOlderBundlesRecognisable` and `aBundleFromBeforeTheUpgradeLacksWhatTheAccountHasSeenSince`.
