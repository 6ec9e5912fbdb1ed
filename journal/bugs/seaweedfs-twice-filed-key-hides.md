# A key that SeaweedFS has filed twice hides a file

**Found by** the tester of the late fixes (a model).

**How it showed.** On a versioned bucket, a key `K` was written before and after versioning began. 20,100 deleted keys and a late source file sorted between `K` and `K.versions`. The shard was VERIFIED and released without that file.

**Cause.** By reading, `FolderWalk.isLast` asks first at `K.versions`, finds `K` there with nothing after it, and so skips the versions. The tester suggests believing the page at the plain name if that yields `K` too.

**Fix.** None has been tried yet. Listing all versions, as before, took many minutes on 40,000 folders.

**Cost.** None.

**Test.** None yet.
