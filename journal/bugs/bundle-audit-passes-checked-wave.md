# A bundle knows nothing of a wave that was only checked

**Found by** the fourth tester of the deletion gate (a model).

**How it showed.** After a release, later rows passed `check`, were deleted, and were lost from the archive. `audit --bundle`, and an audit after `restore`, exit with 0.

**Cause.** A bundle carries releases, and no passed checks.

**Fix.** Open, and not attempted. Bundles would have to carry the permits.

**Cost.** None.

**Test.** `OpenUnreleasedLossesTest.norDoesAnAuditAfterARestore` is expected to fail.
