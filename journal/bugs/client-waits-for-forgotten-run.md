# A client could wait for a run that a recovered ledger had forgotten

Found by reading the code of [paused runs](../waiting-out-outages.md), before any release had the fault. It was not shown on real processes.

**Cause.** `verify` and `audit` now wait for a cluster as long as it takes. If it came back through `--recover` on an older disk, it might lack their run, and they would have polled for that number for ever without a word.

**Fix.** They exit with 3 if the job has become `restored` while the cluster was away.

**Left.** A job that counted as restored already shows no such change. Only `--timeout` ends that wait.

**Test.** `RunWatcherTest.aRunIsNotWaitedForOnALedgerThatComesBackRecovered`.
