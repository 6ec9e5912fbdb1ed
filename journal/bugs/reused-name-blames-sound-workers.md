# A lock file that came and went had sound workers set aside

**Found by** the tester of the cluster's fixes (a model).

**Cause.** It was a top folder's first file, and so a sign. Seen before and after a worker's look, it seemed to have been there throughout.

**Fix.** A first file is a sign only with its version.

**Cost.** None.

**Test.** `SightTest.aFileThatIsWrittenAnewIsAnotherSign`.
