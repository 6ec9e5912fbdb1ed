# Listing a versioned MinIO bucket took quadratic time

**Found by** a tester of plain files, tables and stores (a model).

**How it showed.** With 30,000 files in one folder, `verify` asked for 672 pages of versions, where 0.7.0 asked for 228.

**Cause.** A fix for SeaweedFS's order of folders made every listing of versions start before its range's highest folder. The search for MinIO's hidden folders makes one such listing for each range, so each went through all earlier ranges again.

**Fix.** That search concerns only MinIO, which lists in byte order, so it starts at its range again.

**Cost.** None. On a versioned SeaweedFS bucket, the search behind deleted keys still goes back to the folder's start. That was not measured.

**Test.** `MinioStoreTest.theSearchForHiddenFoldersListsOnlyTheVersionsOfItsRange`.
