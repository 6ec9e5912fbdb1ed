# MinIO hides `a/b` beside an object `a` (narrowed, still open)

**Found by** the tester of the stores (a model).

**How it showed.** An archive with a duplicate and an extra key in `ws=0/a/b` was VERIFIED.

**Cause.** MinIO's `WalkDir` takes a directory that holds `xl.meta` for an object, and never enters it. A prefix that starts in that directory is answered
as absent. So every object can hide a folder, whatever its name or size, and so can a delete marker or an old version. Only `a/` itself cannot.

**Fix.** No request shows the files, so a listing refuses its side where an object's name could be that of a folder which the job reads. Deleted
objects are found by ListObjectVersions, for which MinIO accepts `s3:ListBucket`. Hidden names, skipped names and the names that writers make up pass, and so does any source whose rows are counted.
A name such as `t.parquet` passes unless `t.parquet/_SUCCESS` answers a HEAD, which is how Spark's folders of that name show.

**Still open.** A folder with a data file's name and no `_SUCCESS`. A pattern reads folders of any name at any depth, so closing that would refuse every file on MinIO.

**Wrong turns.** On MinIO of January 2025, ListObjects, ListObjectsV2 and ListObjectVersions were asked with the prefixes `p/`, `p/a`, `p/a/` and
`p/a/b`, with a delimiter, and from a marker inside `a/`. None showed `p/a/b`. By the source, an object `a/` would let a longer prefix through, but
that takes a write to the input. Refusing every file without an extension would refuse what Hive and Trino write. The first list of names refused a deleted
`a.parquet.tmp`. A sound file `2024-01` is still refused: every request gets the same answer for it as for the `a` that hides files, and it is just the name
that a folder would have.

**Cost.** On MinIO, data files with neither a usual extension nor a writer's name are refused. Each listing sends one HEAD for each file that no writer
named, and lists a versioned bucket twice.

**Test.** `BlindSpotsTest`. What is open is `listsOrNamesAFolderThatHasADataFilesName` in `MinioStoreTest`, marked as expected to fail.
