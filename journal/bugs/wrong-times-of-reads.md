# Rolling audits went by wrong times

**Found by** a tester of the catalog (a model), by reading the code. No release had it.

**How it showed.** In four ways:

1. If a check of a live archive replaced a scan while the audit ran, the record gave 1970 as `oldestRead`, and so did the job's `auditedAt`.
2. Each new scan of a range job took the oldest time of all jobs' scans of those paths. One job that nobody audits would keep the others' busy segments due every night, so that their turn never came to the rest.
3. Reads that a wrong clock had dated ahead counted as the audit's own. It would read nothing until that date, and sign its start.
4. A scan that an earlier leader had begun for one run could get the start of a later run.

**Cause.** The time was looked up at the audit's end, was taken from every scan on offer, was never held against the present, and came from the last of the waiting runs.

**Fix.** A scan that is gone counts as old as the oldest one that the audit has spared. Reads from the future are all due, and a scan gets the start of the first waiting run.
A skipped file no longer passes on its time, since it holds none of the job's rows. `oldestRead` therefore speaks only of the files that hold some. To pass it on only where a file was really skipped lost, because two audited jobs can then hand one old time back and forth for ever.

**Cost.** Rot in another range's file is left to that range's job, or to this job's next turn.

**Test.** `RollingAuditTest.aScanThatACheckReplacesMeanwhileKeepsItsTime`, `SkippedFilesTest.anotherWavesOldScanMakesNoReadLookOlder` and `RereadRuleTest.readsThatAWrongClockHasDatedAreAllDue`. The fourth has none.
