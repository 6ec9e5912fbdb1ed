# An array of boxes was split at its commas

**Found by** a tester (a model).

**How it showed.** An exact archive of a `box[]` was MISMATCH.

**Cause.** PostgreSQL prints semicolons between boxes.

**Fix.** The array is cast to `text[]` first.

**Cost.** None.

**Test.** `PostgresTest#everyTypeHashesAsItsExportDoesAndHasTheChecksumThatTheServerComputes`
