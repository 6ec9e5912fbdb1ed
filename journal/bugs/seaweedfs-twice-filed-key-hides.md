# A key that SeaweedFS had filed twice hid a file

**Found by** the tester of the late fixes (a model).

**How it showed.** On a versioned bucket, a key `K` was written before and after versioning began. 20,100 deleted keys and a late source file sorted between `K` and `K.versions`. The shard was VERIFIED and released without that file.

**Cause.** The folder's listing ended at the old entry `K`. `FolderWalk.isLast` then asked at `K.versions`, found `K` there with nothing after it, and so took the folder for complete.

**Fix.** A page that starts just after `K` must also get as far as `K.versions`, and show no other key. Otherwise the folder's versions are listed, which shows the file.

**Wrong turns.** Believing the page at the plain name alone would be safe here, but it calls every folder uncertain whose last key is filed twice, and listing all versions took many minutes on 40,000 folders.

**Cost.** One more request for each folder whose last key has versions.

**Test.** `BlindSpotsTest.seaweedFsHidesTheKeysBetweenTheTwoEntriesOfOneKey`, and the folder `both/` in `versionsAreListedOnlyWhereDeletedKeysEndAFolder` for the sound case.
