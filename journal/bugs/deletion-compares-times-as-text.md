# The guarded deletion misjudged SeaweedFS's versions

**Found by** a tester (a model), on real SeaweedFS.

**How it showed.** West of UTC, a late version stayed behind its delete marker. East of it, every released file was taken for a late one and brought back. A large file from before the bucket's versioning was brought back in any zone.

**Cause.** The script compared the first 19 characters of two times, and SeaweedFS lists versions in its machine's zone. It also lists the version `null` with another ETag than the object has.

**Fix.** Every time is parsed as an instant, and one of an unknown form stops the script. The version `null` is the released one if it has the released second: no later write can have that id while versioning is on, and its ETag was compared before the deletion.

**Tests.** `GuardedDeletionTest.theStoresTimeZoneChangesNothing` and `aLargeFileFromBeforeTheVersioningIsDeleted`.
