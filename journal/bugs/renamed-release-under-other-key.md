# Under another key, a renamed released folder was an archive

**Found by** the review of the design (a model).

**How it showed.** Both copies were released.

**Cause.** Only the releases of jobs with a similar key were searched for.

**Fix.** Any job with a column in common is searched for, since no other can read the same file.

**Cost.** A local archive is searched, at each check, for the cleared files of jobs with another archive and a column in common.

**Test.** `OnlyCopiesTest#evenIfItsFilesAreMovedAndTouchedAndTheKeyIsAnother`
