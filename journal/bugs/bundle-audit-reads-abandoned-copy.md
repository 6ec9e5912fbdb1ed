# A bundle's audit read an abandoned copy

**Found by** a tester of restores (a model).

**How it showed.** A job was verified at a copy, and then pointed back at its damaged archive. The audit of its bundle read the copy, and passed.

**Cause.** A bundle lacks other jobs' releases, so any home that differed from an unedited path was taken for a migration.

**Fix.** A home records the folders that releases have vacated, and an audit follows only those.

**Cost.** A bundle whose migration was made by 0.7.0 has no such record. Its audit fails, and names the path to give as `archive.path`.

**Test.** `ErasureJobsTest.aBundleFollowsOnlyAMoveByARelease` and `andNotATrialAtACopy`.
