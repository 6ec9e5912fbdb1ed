# SeaweedFS's own lifetimes are taken for "never" (open)

**Found by** the third tester of the clients (a model).

**How it showed.** After `fs.configure -ttl=1m` for the archive's bucket, `release` printed the source, and a minute later the archive file was gone.

**Cause.** The filer stamps the lifetime on each new file. GetBucketLifecycle shows only the settings that name the bucket's collection, and so answers 404.

**Why it stays open.** In the source of 4.18, the S3 gateway uses a file's `TtlSec` only when it writes, and the filer's settings only for the three lifecycle requests.
On the real server a HEAD had the same headers with and without a lifetime. So such a file looks like one that lasts, to a probe that writes as well, and a gate that
refuses it refuses every archive on SeaweedFS. The filer's own port shows the lifetime, but it is another service, whose address the job does not know and which has no S3 keys.

**Test.** `SeaweedFsStoreTest.aFileWithALifetimeOfTheFilersIsNotKnownToLast`, marked as expected to fail.
