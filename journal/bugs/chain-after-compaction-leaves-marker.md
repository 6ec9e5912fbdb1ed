# A leftover marker hid that an archive had moved

**Found by** the second tester of the deletion gate (a model).

**How it showed.** A released archive was compacted into a new folder, and a skipped `_committed_17` stayed behind. A second job released the new folder without a released column.

**Cause.** The question whether the old archive is empty ignored its job's `skip`.

**Fix.** The gate [asks for the files of the last manifest](chain-after-year-moved-out.md). A first fix only passed over skipped files.

**Cost.** None.

**Test.** `OnlyCopiesTest.soDoesACompactedOneThatLeftASkippedFileBehind`.
