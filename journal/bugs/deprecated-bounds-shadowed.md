# Deprecated bounds went unchecked beside new ones

**Found by** the tester of Parquet and values (a model).

**How it showed.** pyarrow found no row for a value of a VERIFIED file without column orders.

**Cause.** The deprecated pair was read only where the new one was absent.

**Fix.** Both pairs are checked wherever pyarrow would use the deprecated one: for signed orders, and for equal bounds. Equal pairs cost nothing more.

**Test.** `MisleadingArchiveTest.deprecatedBoundsCountBesideNewOnes`.
