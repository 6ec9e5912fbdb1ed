# A later job's acceptance changed the erasing job's list

**Found by** a tester (a model), in a fix that no release had.

**How it showed.** A job that had no part in an erasure accepted a returned row. The erasing job then released that row too. A restore of both jobs' latest bundles undid the acceptance.

**Cause.** A job without a copy of a list stored its acceptance in the copies of the other jobs, which had no act and no link for it.

**Fix.** The accepting job gets a copy of its own. A borrowed list leaves out each piece that the job's own lists have, so the copy still counts after the original has been folded.

**Options that lost.** Hiding the original only by its id fails once it is folded under another.

**Cost.** None.

**Test.** `ArchiveListsTest#anAcceptanceHoldsForItsJobOnly`.
