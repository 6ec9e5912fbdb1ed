# A row outside the range hid in a folder inside it

**Found by** a tester of plain files and stores (a model).

**How it showed.** A row of 1 February lay in `day=2024-01-31/`. January's job passed, while DuckDB counted that row in January.

**Cause.** Rows were left out by their stored value alone. The check of other folders noted a fault, but that concerned only the shards of compared rows, and there were none.

**Fix.** A file is refused as `path-unmatched` if its folder puts a left-out row inside the range, or under a mapped tenant. Such a file is never skipped by another range's scan.

Listing the row as misplaced would have been more exact, but it would change the digests of shards that are already released.

**Cost.** None.

**Test.** `LeftOutTest.aFolderInsideTheRangeHidesNoRowOutsideIt` and `aMappedTenantsFolderHidesNoIgnoredRow`.
