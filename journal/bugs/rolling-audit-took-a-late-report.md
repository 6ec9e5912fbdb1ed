# A rolling audit took an earlier read for its own

**Found by** a tester of the catalog (a model), by reading the code. No release had it.

**How it showed.** A worker that had been cut off reported a scan from before a file had rotted. `audit --reread 100%` then read nothing there, passed, and signed its own start as `oldestRead`.

**Cause.** A rolling audit forgets a scan and asks for it again under the same task id. Any earlier attempt could answer, also one that had inherited most of its files.

**Fix.** While a rolling audit runs, the ids of the archive's scans include the audit's own. A new leader still gives them the same ids.

**Cost.** None.

**Test.** `LateReportTest.norDoesItStandInForTheReadOfARollingAudit`.
