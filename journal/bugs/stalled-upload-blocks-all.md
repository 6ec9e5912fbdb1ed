# A stalled upload holds up other jobs

**Found by** the tester of clients, access and stress (a model).

**How it shows.** An upload of 166 MB stalled without a reset, and was repeated. Another job's `verify` had not ended after 130 s, since its worker's report was not read.

**Cause.** `RequestReader` takes a body's declared length from one budget of 256 MiB before any byte arrives. Every body over 64 KiB waits for that budget, workers' reports included.

**Open.** No fix has been tried.

**Test.** `OpenHangsTest.aWorkerReportsBesideStalledUploads`, which is marked as a known bug.
