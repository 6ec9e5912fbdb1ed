# MinIO hides `a/b` beside an object `a` (narrowed, still open)

**Found by** the tester of the stores (a model).

**How it showed.** An archive with a duplicate and an extra key in `ws=0/a/b` was VERIFIED.

**Cause.** MinIO's `WalkDir` takes a directory that holds `xl.meta` for an object, and never enters it. A prefix that starts in that directory is answered
as absent. So every object can hide a folder, whatever its name or size, and so can a delete marker or an old version. Only `a/` itself cannot.

**Fix.** No request shows the files, so a listing refuses its side where an object's name could be that of a folder which the job reads. Deleted
objects are found by ListObjectVersions, for which MinIO accepts `s3:ListBucket`. Hidden names, skipped names and the names that writers make up pass, and so does any source whose rows are counted.
A name such as `t.parquet` passes unless `t.parquet/_SUCCESS` answers a HEAD, which is how Spark's folders of that name show.

A server with several erasure sets hides only the files on the object's own set: with two sets, five of ten files in `t.parquet/` were listed beside the
object `t.parquet`, and nothing was refused. A folder's marker `t.parquet/` is listed on any server. So an object of any name is now refused if the listing
shows a key below that name, also in the next range. The tester of this fix (a model) found that an object
named like the listed top folder does the same, so each listing asks for that name too.

**Still open.** A folder with a data file's name that shows in none of these ways, and the refusal of a sound file `2024-01`. No S3 request can mend either:

- Every form of listing ends in `WalkDir`. That returns the parent's entry `a` without entering it, and answers "not found" for a start in `a/`. A prefix
  only chooses the start, a marker only skips entries, and the delimiter is applied afterwards. Empty and dot segments are rejected before the walk.
  The one way past is an object `a/`, which takes a write to the input.
- Every other read names one key, so it finds `a/b` only by guessing `b`.
- On the real server, a bucket with `p/a` and `p/a/bcd` and one with `p/a` alone gave equal answers to 3,770 requests, with and without versioning. They were
  both ListObjects, its form with metadata, ListObjectVersions and ListMultipartUploads, under ten prefixes, five delimiters, five markers and three page
  sizes, and HEAD and GET on the names around `a`.

So any rule treats both buckets alike: passing `2024-01` passes the folder behind it, and refusing `t.parquet` refuses nearly every file. The refusal stays,
since the false VERIFIED was worse. By the source, the administrators' request `inspect-data` would show the drives' own files. It was not tried, because the right to
send it reads every bucket and the server's secrets, which a verifier must not have.

**Wrong turns.** On MinIO of January 2025, ListObjects, ListObjectsV2 and ListObjectVersions were asked with the prefixes `p/`, `p/a`, `p/a/` and
`p/a/b`, with a delimiter, and from a marker inside `a/`. None showed `p/a/b`. By the source, an object `a/` would let a longer prefix through, but
that takes a write to the input. Refusing every file without an extension would refuse what Hive and Trino write. The first list of names refused a deleted
`a.parquet.tmp`. A sound file `2024-01` is still refused: every request gets the same answer for it as for the `a` that hides files, and it is just the name
that a folder would have.

**Cost.** On MinIO, data files with neither a usual extension nor a writer's name are refused. Each listing sends one GET for each file that no writer
named, and lists a versioned bucket twice.

**Test.** `BlindSpotsTest`. What is open is `listsOrNamesAFolderThatHasADataFilesName` in `MinioStoreTest`, and `OpenMinioNamesTest`, both marked as expected to fail.
