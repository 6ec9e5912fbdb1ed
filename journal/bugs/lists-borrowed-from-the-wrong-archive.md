# Lists were borrowed from the wrong archive, or too late

**Found by** a tester (a model), in a fix that no release had.

**How it showed.** A migrated table failed its audit on the list of another table in the same top folder, and a new job on the list of any forgotten one. A migration's first release passed an erased row, which its next audit then found.

**Cause.** `ArchiveLists` compared a source only by its top folder, took the one custody of all forgotten jobs as a whole, and knew a source only after its release.

**Fix.** A source is compared by its whole pattern. A forgotten job's list is found by its hash key or its jobs' names. The gate looks the lists up as they will be after its release, and `erase --gone` can accept their rows before it.

**Options that lost.** Asking those lists in `verify` would refuse a mirror, which still owes the rows.

**Cost.** A migration's release reads the lists' columns once.

**Test.** `ArchiveListsTest#aMigrationIsHeldAgainstTheListsOfItsOwnTable` and `#aForgottenJobLendsItsListOnlyToItsOwnArchive`.
