# An older bundle sent a job with only checks back to its old archive

**Found by** the tester of the fixes to restores (a model).

**How it showed.** A new ledger got the latest bundle, and then an older one. `audit --all` read the abandoned archive, and passed a loss in the real one.

**Cause.** A job without a release always gave way to the bundle's.

**Fix.** It stays if its homes have moved since, and the bundle has no release either.

**Cost.** None.

**Test.** `RestoredMovesTest.aJobWithOnlyChecksKeepsItsLatestArchive`.
