# A key's source files crowded out its archive files

**Found by** the tester of the comparison (a model).

**How it showed.** A key in 15 source files and 3 archive files was listed with one archive file.

**Cause.** Both sides shared one list of places in `KeyTable`.

**Fix.** Each side has its own, and a cut is recorded.

**Cost.** None.

**Test.** `SafeAdviceTest.oneSidesFilesDoNotCrowdOutTheOthers`.
