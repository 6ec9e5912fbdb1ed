# A backup became the archive without `--moved`

**Found by** a tester (a model), from two gaps that [the design](../recorded-facts.md#a-backup-that-became-the-archive) had named.

**How it showed.** `verify` took a backup for the job's archive if the real one was not mounted. It also did so if the backup had the same path in another store, reached by another profile or `at`.
Later audits then read only the backup.

**Cause.** The guard compared paths alone, and any worker could say that the old folder was empty.

**Fix.** A home is its folder at its [place](../pinned-places.md). A worker that finds the folder elsewhere cannot call it empty, and an edit that leaves the home's place is a move. The new place is the job's `at`, or else the client's.
If the client has no access to the archive, another profile counts as another store.

**Option that lost.** Admitting the workers, as a run does, would test their places too. But it changes who may work for a run that is going on.

**What remains.** The history shows a move between stores only if the job file does, by its profile or `at`. A home from before there were pins has no place to compare.

**Test.** `ArchiveMoveTest.aHomeThatIsNotMountedIsNotTakenForEmpty` and `theSamePathInAnotherStoreIsACopyToo`.
