# A false sort order passed

**Found by** the tester of Parquet and values (a model).

**How it showed.** Polars searched a VERIFIED file by halves, and returned other rows for a key.

**Cause.** The field `sorting_columns` was skipped.

**Fix.** `SortOrder` holds the first sorting column, if it is flat and compared, to its direction and the place of its NULLs. That costs a comparison for each row of such a file. Later sorting columns are not checked.

**Test.** `MisleadingArchiveTest.aDeclaredOrderHolds`.
