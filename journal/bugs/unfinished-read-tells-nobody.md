# Another job's read raised no doubt if its run never ended

**Found by** a tester (a model).

**How it showed.** February's job read a file in which a row of January had rotted, and was killed while its source was slow. January's gate passed.

**Cause.** A job held its reads against the other jobs' only at the end of a round, and until then remembered them in memory.

**Fix.** Two counters reach the ledger with the scans, and say whether a job keeps scans that it has not compared (`UncheckedReads`). Before each listing, a gate holds its verdicts against such scans, and a contradiction puts it in doubt. The same goes for the homes on which it relies. The job's own next round compares whatever an earlier process has left.

**Options that lost.** To compare at every gate with every job would read a manifest for each month. To hand each scan the other jobs' pages would miss two jobs that read at once, and the pages of a live archive.

**Cost.** While another job that reads the same folder is running, a gate reads the pages of its scans. A read that lands after the gate's last listing has begun is not seen, and nor is an unfinished one under another path.

**Test.** `EarlierChecksumsTest.anotherJobsReadCountsAlthoughItsRunNeverEnded`.
