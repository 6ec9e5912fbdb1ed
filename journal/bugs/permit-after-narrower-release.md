# A check of files that were released under fewer columns protected nothing

**Found by** a tester (a model), by reading the code.

**How it showed.** Version 0.5.0 released files without the column in their folder names. The job then added that column, and `verify` and `check` passed. Once the source was deleted, a second job released the archive with that column left out.

**Cause.** The ledger kept no permit for files that had a release, and compared only the files.

**Fix.** A release stands in for a permit only if it also has the same digest of rows. Comparing the columns in `Clearance` alone was not enough, since no permit had been recorded.

**Cost.** One more permit for such a shard.

**Test.** `FencedEntriesTest#releasedFilesThatNowGiveOtherRowsGetAPermit`.
