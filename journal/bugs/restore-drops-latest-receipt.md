# A restore dropped the third receipt of a release

**Found by** the tester of backups and restores (a model).

**How it showed.** A shard was released, then compared with its database, and then given a script. A ledger from before the last step kept the second receipt after `restore`.

**Cause.** The bundle's receipt was taken only if the ledger's had never been replaced.

**Fix.** The receipt with the later time is taken. Both are genuine, so a wrong clock can at worst keep the earlier one.

**Cost.** None.

**Test.** `ReleaseOrderTest.theLatestOfThreeReceiptsStaysInEitherOrder`.
