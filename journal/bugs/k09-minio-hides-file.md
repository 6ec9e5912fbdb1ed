# MinIO hides `a/b` beside an object `a` (open)

**Found by** the tester of the stores (a model).

**How it showed.** An archive with a duplicate and an extra key in `ws=0/a/b` is VERIFIED.

**Cause.** MinIO's walk takes a directory that holds an object's metadata for that object, and never enters it.

**Fix.** None was found. On MinIO of January 2025, with and without versioning, ListObjects, ListObjectsV2 and ListObjectVersions were
each asked with the prefixes `p/`, `p/a`, `p/a/` and `p/a/b`, with a delimiter, and from a marker inside `a/`. None showed `p/a/b`.
Only the prefix `p/a/c/` showed `p/a/c/d`, which takes knowing the name. HEAD and GET of `a/` give 404 whether or not keys are hidden.
In a versioned bucket a deleted `a` still hides the folder, so that nothing at all is listed.

**Wrong turns.** Probing `a/` for each object `a` was the plan, but MinIO answers that prefix with nothing. Refusing files without an
extension would refuse what Hive and Athena write, and miss a folder `t.parquet/` beside a file `t.parquet`.

**Cost.** No client that lists can see the hidden file, and no list of files to delete names it. A hidden source file is neither
compared nor archived.

**Test.** `listsAFolderThatHasAnObjectsName` in `MinioStoreTest`, marked as expected to fail.
