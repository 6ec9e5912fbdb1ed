# The gate still counted an abandoned copy of another job's rows

**Found by** a tester (a model).

**How it showed.** A job migrated an archive, moved its own with `--moved`, and was forgotten. A third job released the new archive without one column, since the rows were proved in the old copy. The same held if several jobs had left that copy, or if the rows' own job still named it.

**Cause.** [The earlier fix](migrated-rows-stay-behind.md) asked only the first kept job, and only for migrated rows.

**Fix.** `LeftCopies` follows every job that has left a home. Migrated rows must last in one of the new archives. Any job's rows that are in such an archive must last there, when a gate deletes from it. `forget` first proves migrated rows in the new archive and moves their home. It refuses if they are not there, or if a job that still names the old copy has rows in the new one.

**Options that lost.** To keep a forgotten job's last archive would need a place in the ledger and in every bundle, while a home has both. To demand every job's rows in the new archive would refuse all gates once one month has moved away alone.

**Cost.** Such a `forget` reads the new archive once. A job that shares the old copy is protected only in the archive that the moving job names, and not after a further migration of that one.

**Test.** `AbandonedCopyTest.migratedRowsFollowTheMoveOfAJobThatIsForgotten`, `aJobIsNotForgottenWhileMigratedRowsCannotFollowItsMove`, `everyJobThatHasLeftTheirHomeIsFollowed` and `theRowsOfAJobThatStillNamesTheOldCopyAreKeptInANewArchiveThatHasThem`.
