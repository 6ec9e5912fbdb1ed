# A Delta table passed if its log could not be listed

**Found by** an earlier review, and repeated by the tester of the stores (a model).

**How it showed.** With keys that may list only the top folder, an archive inside a Delta table was released.

**Cause.** A denied listing counted as an empty folder.

**Fix.** The gate looks above both sides again, and refuses while any of those folders is closed, with the right to grant. A verdict is
still given.

**Wrong turns.** A HEAD for the first commit was considered. Without the right to list, S3 answers 403 for an absent key too, so it
could never clear a folder.

**Cost.** Roles whose `s3:ListBucket` ends at the job's prefix must be widened. The manual's policy never did.

**Test.** `aClosedFolderAboveEitherSideAllowsAVerdictButNoRelease` in `LastingArchiveTest`.
