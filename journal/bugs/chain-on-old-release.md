# A release of 0.3.0 without terms protected no column

**Found by** a tester who followed up the leads (a model).

**How it showed.** After an edit under 0.3.0 and an upgrade, a second job released the archive with a column uncompared.

**Cause.** The gate skipped releases whose terms are unknown.

**Fix.** Today's terms and the certificate's archive path stand in, and any uncompared column counts as a released one.

**Cost.** Such an archive can be migrated only with all its columns.

**Test.** `ChainRuleTest#underUnknownTermsAnyColumnMayHaveBeenReleased`, `ClearanceTest#aCertificateTellsOfTheTimeAndOfTermsThatWereNotRecorded`
