# A status blamed another job's store

**Found by** a model that tested 0.7.0 through its commands.

**How it showed.** While one job's bucket hung, the status of a throttled job named that bucket and not its own.

**Cause.** A worker reported only its first notice, every job showed the first worker's, and the scheduler kept one cause of a stall for all jobs.

**Fix.** Workers report notices by bucket, and a status leaves out the buckets that only other jobs use. Stalls are kept by job. A worker that is set aside for one job still shows under all.

**Cost.** None.

**Test.** `OperatorRequestsTest.aStatusNamesAThrottlingStoreAndTheWorkersThatAreSetAside` and `SchedulerTest.theCauseOfAStallStandsUntilATaskEnds`.
