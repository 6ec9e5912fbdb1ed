# One empty listing turned off the test for a gateway

**Found by** a tester (a model).

**How it showed.** A released source was verified once while its disk was away. A second job's archive, a gateway to those very files with their times, then passed the gate.

**Cause.** The gate took a source for deleted if its job's last listing had no data file.

**Fix.** The gate lists that folder again. A folder that cannot be listed at its place counts as still there. At first the last listing stood for a bucket that failed, but a tester (a model) pointed out that a mount may have keys which the workers lack.

**Option that lost.** Never believing a deletion would read the manifests of every old release at each gate, and refuse a download that kept its times for good.

**Cost.** One listing of an empty folder for each such release, where one side is a folder and the other a bucket.

**Test.** `ServedFolderTest.onlyAFreshListingShowsThatThoseFilesAreDeleted`.
