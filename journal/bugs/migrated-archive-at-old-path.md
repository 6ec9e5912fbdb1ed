# A migrated archive is refused at its old path

**Found by** the second tester of the deletion gate (a model).

**How it showed.** A second job migrated the archive, and the new copy took the old path. The next wave was refused. 0.5.0 allowed it.

**Cause.** A cleared path matches whatever its version, for good.

**Fix.** Open. The refusal may be right, since an old list would delete the new files, but its advice should name another folder.

**Cost.** None.

**Test.** None yet.
