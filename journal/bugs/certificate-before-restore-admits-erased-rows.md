# A certificate from before a restore let erased rows back

**Found by** the tester of backups and restores (a model).

**How it showed.** A new ledger verified and certified an archive in which erased rows had come back. After `restore` of the latest bundle, audits passed it.

**Cause.** The certificate's digest was made without knowledge of the erasure, and counted as a current one.

**Fix.** In a shard in which the other side has closed an act, the obligations that it does not know are outdated. See [joining histories](../joining-histories.md).

**Cost.** Such a shard needs a new comparison or `erase --gone` even if it is sound.

**Test.** `RestoredActsTest.aCertificateFromBeforeTheRestoreAdmitsNoErasedRow`.
