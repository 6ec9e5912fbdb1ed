# A key that SeaweedFS has filed twice hides a file

**Found by** the tester of the late fixes (a model).

**How it showed.** On a versioned bucket, a key `K` was written before and after versioning began. 20,100 deleted keys and a late source file sorted between `K` and `K.versions`. The shard was VERIFIED and released without that file.

**Cause.** Not confirmed. Versions are listed only where deleted keys end a folder, and `K`, filed again under `K.versions`, seems to make the folder end in a live key.

**Fix.** None has been tried yet. Listing all versions, as before, took many minutes on 40,000 folders.

**Cost.** None.

**Test.** None yet.
