# A version 2 page could deny its NULLs

**Found by** the tester of Parquet and values (a model).

**How it showed.** Polars shifted the values of a VERIFIED file into the places of its NULLs.

**Cause.** The count was never read, and Polars skips the levels if it is 0.

**Fix.** A count of 0 beside a NULL of a flat column is refused in an archive. Refusing negative counts was tried and dropped: parquet-java writes -1, and all three engines read that.

**Test.** `MisleadingArchiveTest.aVersion2PageDoesNotDenyItsNulls`.
