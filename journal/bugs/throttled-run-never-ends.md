# A run never ended on a store that only throttles, or on a full disk

**Found by** a tester, as a lead, and reproduced by a developer (a model).

**How it showed.** A mock answered every read with `503 SlowDown`. `verify` had not ended after 29 minutes, where the manual promises ten. A mock that answered nothing ended it after 763 s, so that part of the lead was no bug.

**Cause.** The limit of ten minutes was the S3 client's, for a store that is down. A task that stalled for any other cause was queued again for ever.

**Fix.** The scheduler gives up all open tasks of a job once one kind of them has only stalled for ten minutes. Failing just the stalled task would have cost two minutes for each of thousands. Counting by job alone would never end while listings succeed.

**Cost.** A cluster no longer waits out a disk that stays full for over ten minutes. `verify` then goes on from the finished scans.

**Test.** `SchedulerTest.aFullDiskOrAStoreThatOnlyThrottlesIsGivenUpAfterTenMinutes`.
