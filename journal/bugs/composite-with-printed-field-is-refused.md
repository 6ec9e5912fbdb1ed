# A composite with an inet field was refused

**Found by** a tester (a model).

**How it showed.** It could not be read as a `struct`.

**Cause.** The server was asked to print only whole columns.

**Fix.** The conversion now descends into composites and arrays of them.

**Cost.** Such an array may have only one dimension.

**Test.** `PostgresTest#everyTypeHashesAsItsExportDoesAndHasTheChecksumThatTheServerComputes`
