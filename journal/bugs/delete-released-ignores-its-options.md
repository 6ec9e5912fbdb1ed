# `delete-released LIST --dry-run` deleted the files

**Found by** the tester who followed the manual as a newcomer (a model).

**How it showed.** `erase` has a dry run, so the tester gave this script the same flag. The files were released ones, so no row was lost.

**Cause.** The script read its first argument, and ignored the others. A second list was ignored too.

**Fix.** Any call but one with a single list exits with 2, and deletes nothing.

**Test.** `GuardedDeletionTest.aCallWithFurtherWordsDeletesNothing`.
