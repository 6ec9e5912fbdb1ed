# `forget` ended an obligation without a record

**Found by** a tester (a model).

**How it showed.** After `verify`, `certificate` and `forget`, nothing said who had withdrawn a certificate that is still genuine offline.

**Cause.** The reply had no place for the act, and the ledger dropped it with the job.

**Fix.** `forget` prints the act and saves it with `--out`, as other acts do. The ledger keeps it, so a repeat gets it too. The job's history still goes with the job.

**Cost.** One act for each forgotten job that had a certificate.

**Test.** `ForgetRecordTest` and `RepeatedRequestsTest.aRepeatedForgetGetsItsSignedWithdrawal`.
