# A restore emptied the history of a job without an open release

**Found by** a tester of 0.7.0 (a model).

**How it showed.** After `restore` of the job's own latest bundle, `history` showed no event.

**Cause.** Such a job gives way to the bundle's, which inherited its obligations and audits but not its events.

**Fix.** It inherits the events too, with their numbers.

**Cost.** None.

**Test.** `LastingHistoryTest.aJobWithoutAnOpenReleaseKeepsItsHistoryThroughARestoreAndABundleBringsItsActs`.
