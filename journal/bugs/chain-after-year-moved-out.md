# Any data file in the old folder hid that an archive had moved

**Found by** a later tester of the operator's tools (a model), and by a reading of the code.

**How it showed.** A released year was compacted into another folder, and the next year's files stayed behind. A second job released the new folder without a released column. One late file had the same effect.

**Cause.** The gate asked only whether the old folder was empty.

**Fix.** A worker lists that folder for each file in which the earlier rows were last seen. If one is missing, a job that could read those files, and leaves a column out, is refused until the earlier job is verified again. A job's own new export under its old source path is excused, since an edit of its columns makes both sides anew.

**Wrong turns.** Comparing whole versions would take a rename or a `chmod` for a loss. So a file is known by its size with its inode and time of writing, or with its ETag.

**Cost.** One listing of the other archive, only for such a job. If the earlier source was deleted without a release and its archive was then rewritten, no verdict can end the doubt, and the column must be compared.

**Test.** `OnlyCopiesTest.orWhoseOldFolderHasBeenGivenALateFile` and `orOfWhichOnlyAPartWasMoved`
