# A damaged file of a live archive was blamed on the writers

**Found by** the second tester of the record (a model).

**How it showed.** With one truncated file and no change at all, each `audit` and `verify` took nine rounds, and ended with "files keep changing; pause the writers".

**Cause.** A live archive's fault stops a round before its standing verdicts are reviewed. The run thus saw no unreadable file, and counted the round as one in which files had changed.

**Fix.** The round reports that fault, so the run ends after one more round, as it does for any other archive.

**Cost.** None.

**Test.** `LiveArchiveTest.aRottenFileIsNotBlamedOnTheWriters`.
