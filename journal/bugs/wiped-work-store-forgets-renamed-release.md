# With its manifest lost, a renamed released folder was an archive

**Found by** the tester of the deletion gate (a model).

**How it showed.** After a wipe of the work store, both copies were released.

**Cause.** The search ignored a lost manifest for the sake of audits, and the gate used the same search.

**Fix.** The gate searches by itself. Without the manifest, it refuses a local archive file that is older than the earlier verdict, if the job could read those files.

**Wrong turns.** To refuse every job with a column in common would stop a faithful migration for good.

**Cost.** After a wipe, an older local archive of the same columns needs the saved manifest, or a fresh copy.

**Test.** `OnlyCopiesTest#withoutTheManifestOnlyANewerCopyIsOne`, `#andALostManifestStopsNoOtherTable`
