# `history` had no trace of restored releases

**Found by** the tester of the operator's tools (a model).

**How it showed.** `status` said released, and the history showed only later verdicts.

**Cause.** A restore logged no event.

**Fix.** Each restored release is logged as its receipt tells of it, with who restored it and when.

**Cost.** Releases that an earlier version restored get no event.

**Test.** `RepeatedRequestsTest.aRestoreVoidsOnceAndTheHistoryTellsOfItsReleases`.
