# `delete-released` took an object that was written again with equal bytes

**Found by** a tester of `unique: false` (a model). It did no harm in any release, since equal bytes were always the same rows.

**How it showed.** A released object was uploaded again under its name, and the script deleted it by the earlier list. Under `unique: false` that object holds late rows, which may have no copy yet.
A small export of twins can well have the very bytes of the last one.

**Cause.** To `verify`, an object's version is its ETag and its time. The list had only the ETag. Local files already had their inode and time.

**Fix.** The list has `lastModified`, and the script compares it to the second in the listing that it makes anyway. Equal bytes can still arrive between those two requests. [They are kept](../deleting-the-very-files.md#a-write-between-the-listing-and-the-deletion) if the bucket has versioning, or takes the time as a condition.

**Test.** `GuardedDeletionTest.equalBytesThatWereWrittenAgainStay`, `versioningKeepsEqualBytesThatArriveAfterTheListing` and `theTimeIsAConditionUnlessTheStoreRejectsIt`.
