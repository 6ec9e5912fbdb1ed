# A job that 0.3.0 had imported could not be bundled

**Found by** a tester who followed up the leads (a model).

**How it showed.** One release without signatures stopped the backup of all, and restoring its signed twin did not help.

**Cause.** `bundle` refused the whole job, and `restore` kept the unsigned copy.

**Fix.** `restore` gives a release the signatures that it lacks. `bundle` saves the signed releases, and names the shards of the others.

**Cost.** None.

**Test.** `BackupTest.aReleaseWithoutSignaturesKeepsNoOtherFromItsBundle` and `ReleaseOrderTest`.
