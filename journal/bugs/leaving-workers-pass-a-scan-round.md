# Workers that were told to leave early passed a scan round without reading it

**Found by** a trial with PostgreSQL as the source, whose two workers each got SIGTERM 7 s after their start.

**How it showed.** On free cores the job ended after 63 s. With all processes on one crowded core it was unfinished after 240 s, and once read no file for 81 s.

**Cause.** The database was a wrong guess. Such a worker needed about 4 s to start and 2 s to be admitted, and a scan another 1 to 3 s before its first fetch.
So the signal came first, and the worker handed the scan back at once, with its 20 s of notice unused. The leader took each such return for a part that was too large, and halved the parts down to single files.

**Fix.** A scan always fetches its first round: up to 4 MB in 64 files, and at least one file. So each scan that a worker has taken leaves a checkpoint, and nothing is halved.
The same trial then ended after 211 s, having read each byte of the archive about once. Each figure is one run, beside a test suite.

**What remains.** A worker that is signalled before it is admitted does nothing. With lives of 4.5 s on that core none ever was, and the job stayed in its listing, as the first report had it.

**Cost.** A drain may fetch 4 MB more for each scan, or one large file.

**Test.** `ScansInPartsTest.workersThatAreToldToLeaveBeforeTheirFirstFetchStillEndTheJob`.
