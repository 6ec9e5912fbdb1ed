# On MinIO each listing asks about every plainly named file (halved, still a cost)

**Found by** the third tester of the clients (a model).

**How it showed.** One `certificate` over 5,000 files named `2024-01.parquet` sent 10,039 requests, where 0.5.0 sent 29.

**Cause.** Each such file [may hide a folder](k09-minio-hides-file.md), so the listing asks for that folder's `_SUCCESS`. The client repeated each 404 of that HEAD as a GET.

**Fix.** It asks by GET at once, which halves the requests.

**Why the rest stays.** The request is the only sign of a folder that Spark wrote under a file's name. A hidden folder changes no listing when it arrives, so an answer that was kept
would miss a late one. Files with a writer's name, such as `part-00000.parquet`, cost nothing.

**Test.** `BlindSpotsTest.aPlainlyNamedFileOnMinioCostsOneRequest`, and `OpenListingCostsTest.minioIsNotAskedAboutEachFile`, which is expected to fail.
