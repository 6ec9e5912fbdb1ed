# The audit of a backup advised making it the job's archive

**Found by** a tester (a model), with the script `advice_moves_job_to_backup`.

**How it showed.** The audit of a backup from before an erasure said to run `erase --gone`. That refused with "verify with it first", which moved the job to the backup. `audit --all` then passed a loss in the real archive.

**Cause.** Both messages took every other path for a moved archive.

**Fix.** The audit of a copy advises no act for erased rows. It and `erase` name the job's own archive, and advise `verify` only for one that has moved for good.

**Cost.** None. A `verify` at a copy's path still moves the job without a remark, and `history` does not mark the audit of a copy.

**Test.** `ReturnedRowsTest.noReportAboutABackupAdvisesAnAct`.
