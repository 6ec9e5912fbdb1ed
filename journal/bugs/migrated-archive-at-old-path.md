# A migrated archive was refused at its old path

**Found by** the second tester of the deletion gate (a model).

**How it showed.** A second job migrated the archive, and the new copy took the old path. The next wave was refused. 0.5.0 allowed it.

**Cause.** A cleared path matched whatever file had it, for good.

**Fix.** The very files of that clearance's own archive, known by inode and SHA-256, may take its paths. Any other file there is still refused, since an old list would delete it, and the refusal now also advises another folder. That includes a copy, and so any object on S3.

**Cost.** Two more passes over the manifests, only after a match.

**Test.** `OnlyCopiesTest.aMigratedArchiveMayTakeItsOldPathThoughNoOtherFileMay`
