# A closed list stayed behind when its archive was migrated

**Found by** a tester (a model), on 0.9.0.

**How it showed.** After an erasure had closed, a second job released the whole archive into another, and then took a top-up that had the erased rows.

**Cause.** Only open erasures were handed on, and `ListCheck` read only the job's own closed lists.

**Fix.** `ArchiveLists` also finds the lists of each job whose rows have been released into the archive, through any number of migrations. Such a list is passed over if the new files may lack one of its columns.

**Options that lost.** Copying the lists in the release's entry would need a new effect in replay, and would miss the migrations that 0.9.0 has made.

**Cost.** A migration that renames or drops a column of the list still ends it, as the manual says.

**Test.** `ArchiveListsTest#aListFollowsItsArchiveThroughMigrations`.
