# A released file that was moved to a bin was an archive file

**Found by** the tester of the deletion gate (a model).

**How it showed.** Both copies were released.

**Cause.** A rename changes the time of change, and so the version.

**Fix.** The gate matches inode and SHA-256, and requires that the file was born before its recorded change.

**Wrong turns.** Inode and SHA-256 alone would refuse a faithful migration, since ext4 gives a deleted file's number to the next copy.

**Cost.** A local archive is searched, at each check, for the cleared files of jobs with another archive and a column in common.

**Test.** `OnlyCopiesTest#evenIfItsFilesAreMovedAndTouchedAndTheKeyIsAnother`, `#aCopyThatWasMadeAfterTheDeletionIsAnArchive`
