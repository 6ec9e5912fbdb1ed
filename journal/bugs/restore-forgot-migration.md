# A restore forgot a migration

**Found by** a tester (a model).

**How it showed.** Job b released the archive of job a, and each was bundled after its own release. A ledger with both bundles read the emptied folder, and reported safe rows as lost.

**Cause.** The gate of b moved the homes of a, and no bundle of b had that.

**Fix.** The chain of b keeps a `Handover` with the new homes and their link in the chain of a. After each restore, the ledger repeats those that a kept job lacks. See [the design](../one-entry-and-one-link.md).

**Options that lost.** Asking for a new bundle of a would have left every earlier pair of bundles, and every operator who missed the message, with a false alarm.

**Cost.** The ledger and the bundles of b hold each moved home once more.

**Test.** `RestoredMigrationTest`, with two migrations in a row.
