# A dictionary offset behind the data was ignored

**Found by** the tester of Parquet and values (a model).

**How it showed.** DuckDB and Polars read the values of another column from a VERIFIED file, without an error.

**Cause.** The reader ignored such an offset, and those engines start at it.

**Fix.** In an archive, an offset other than 0 must be where the pages start.

**Test.** `MisleadingArchiveTest.theDictionarysOffsetIsWhereThePagesStart`.
