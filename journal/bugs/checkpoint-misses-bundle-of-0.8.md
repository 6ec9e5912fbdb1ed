# A checkpoint did not recognise a job that an older bundle had restored

**Found by** a tester (a model). This was during the work on 0.9.0.

**How it showed.** 0.8.0 released a shard and wrote a bundle. After the upgrade, the same account released a top-up. The state and the top-up's archive file were lost, the old bundle was restored, and `audit` exited with 0.

**Cause.** A new ledger knew a job in another deployment's checkpoint only by the first link of its chain, and a bundle of 0.8.0 has no chain.

**Fix.** The restore of such a bundle adds a link that names the deployment which made it. That link is no head, so no client ever misses it.

**An option that lost.** The job's hash key is in every bundle, and would identify the job through any number of deployments. But the links that a restore of old bundles makes depend on their order, so two sound ledgers would each lack the other's.
So a bundle is still unmatched if it predates format 5, or if an earlier deployment than the account's made it and the account's ledger got the job before the upgrade.

**Test.** `RolledBackStateTest#aBundleFromBeforeTheUpgradeLacksWhatTheAccountHasSeenSince`.
