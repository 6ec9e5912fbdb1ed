# The guarded deletion ran the lists of earlier releases

**Found by** a model, as the tester of a fix (`guarded_deletion_takes_old_lists`).

**How it showed.** The manual's recipe deleted an export that had been brought back for a repair.

**Cause.** [Its first version](overwritten-file-deleted-by-name.md) saved a list for each shard, and ran all lists in the folder.

**Fix.** Each release command replaces the one list.

**Test.** `GuardedDeletionTest` and `ReleaseCommandTest`
