# A list without places deleted a mirror's files

**Found by** a tester (a model).

**How it showed.** A shard was released, its source's pattern was spelt anew, and the release was repeated. The new list had an empty `at`, so `delete-released` skipped its test of the AWS settings, and would empty a mirror.

**Cause.** The list took its places from the certificate. That leaves them out once the job's path differs from the released one, since the path may lead elsewhere by then.

**Fix.** The gate's answer names the places at which it has just listed the files, and the list takes those. The script deletes nothing if an object has none.

**Test.** `GuardedDeletionTest.aMirrorKeepsItsFiles`.
