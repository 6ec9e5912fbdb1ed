# A JDBC URL was taken for a folder, password and all

**Found by** a tester of 0.7.0's service (a model).

**How it showed.** `source.path: jdbc:postgresql://…?password=…` was accepted, printed and written to the ledger.

**Cause.** The test for a foreign scheme allowed no colon within the scheme.

**Fix.** A path is refused if it starts with `jdbc:`, or if its first slash belongs to a `://` that is not S3's. Only that start is quoted.

**Cost.** None.

**Test.** `UrlsTest.noUrlIsTakenForAFolder`.
