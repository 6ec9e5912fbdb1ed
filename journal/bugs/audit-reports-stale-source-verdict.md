# An audit reported an old MISMATCH about a late source file

**Found by** the tester of the operator's tools (a model).

**How it showed.** When that source could no longer be listed, `audit` exited 1 for an untouched archive.

**Cause.** The run ended early. Older VERIFIEDs were discarded, and older MISMATCHes were not.

**Fix.** The service withholds every verdict that the audit did not reach. The command then compares the archive with the releases
alone, unless the run was cancelled.

**Cost.** None.

**Test.** `AuditCommandTest.aVerdictOnALateSourceIsNotReportedOnceThatSourceCannotBeListed`.
