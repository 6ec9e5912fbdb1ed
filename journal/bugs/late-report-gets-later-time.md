# A cancelled run's read was dated by the next run

**Found by** a tester (a model).

**How it showed.** A scan reported after `cancel`. The next `verify` took that result, and a rolling audit's `oldestRead` was then later than the files' last read.

**Cause.** A read is dated by the start of its run, but a task had the same id in every run.

**Fix.** The id of an archive's scan includes the run that dates it. A new leader resumes the same run, and so still takes its predecessor's results.

**Options that lost.** A time in the result would rest on each worker's clock.

**Cost.** The scans that were under way at a `cancel` are made again.

**Test.** `LateReportTest.norIsItDatedByALaterRun`.
