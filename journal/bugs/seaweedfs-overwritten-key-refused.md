# A key from before and after versioning refused its side

**Found by** the tester of the late fixes (a model).

**How it showed.** On SeaweedFS 4.09, a file that was written both before and after versioning began was refused as `store-unavailable`. Version 0.5.0 refused it too.

**Cause.** The server lists the old object as `K`, and the present one again from `K.versions`. Version 4.18 merges the two only while versioning is enabled, and only if no key such as `K.md5` lies between them.

**Fix.** On SeaweedFS, the second entry of a key replaces the first, as in the server's own merge. Each read is pinned to the listed ETag, so the wrong one of the two could only be refused.

**Cost.** None.

**Test.** `SeaweedFsStoreTest.aKeyFromBeforeAndAfterVersioningIsListedOnceAsItIsRead`.
