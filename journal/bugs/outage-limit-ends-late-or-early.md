# The limit of ten minutes came late, and could end a healthy read

**Found by** a model, as a tester, and one that read the code.

**How it showed.** A run on a store that only throttled ended after 747 to 868 s. And one worker's full disk ended all tasks of the job after ten minutes, even a long read that was going well.

**Cause.** The clock began with a worker's first report, which comes after two minutes, and was read only at a later report. The run then listed the same store again.

**Fix.** `Stalls` has the clock. It counts the worker's own wait, and is read every second. While rows are being read, each running task gets one attempt past the limit. A round whose only decisions are outages records them without a further listing.

**Left.** The S3 client still has a clock of its own, which sets a worker aside. Just removing it made `OutageTest` time out, since that test shortens the limit through the client's policy. Passing the limit to the leader in each report of a stall passed that test, but was not tried further.

**Cost.** None.

**Test.** `SchedulerTest.theTenMinutesIncludeAWorkersOwnWait...`, and the test after it.
