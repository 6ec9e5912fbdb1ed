# A key from before and after versioning refuses its side

**Found by** the tester of the late fixes (a model).

**How it showed.** On SeaweedFS 4.09, a file that was written both before and after versioning began is refused as `store-unavailable`. Version 0.5.0 refused it too.

**Cause.** The server lists the key twice.

**Fix.** None has been tried yet.

**Cost.** None.

**Test.** None yet.
