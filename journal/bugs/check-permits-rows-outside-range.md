# The manual let a passed `check` delete files with rows outside the range

**Found by** the tester of the clients and connectors (a model).

**How it showed.** The page on evidence said that `check` permits the deletion of the manifest's source files. Under a range, the manifest also names files whose other rows
are in no archive. Neither `check` nor `manifest` said a word about that.

**Cause.** The sentence was written for jobs without a range. Only `release` works out which files hold no row outside it.

**Fix.** The pages on evidence and the API say that under a range only the list of `release` may go. So do `check` and `manifest`, on standard error. The manifest itself must
go on naming every file that was read, and `check` must go on passing, since its rows are archived.

**Cost.** None.

**Test.** `SafeAdviceTest.underARangeNeitherCheckNorManifestPassesForAListToDelete`, which failed without the fix.
