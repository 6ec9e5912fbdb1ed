# The count of released files included files that must stay

**Found by** a tester who tried the status page in a browser (a model).

**How it showed.** Under a range, the page said "Released files not yet deleted: 3" where `release` printed one, and 2 after its
deletion. `status` and the API had the same count.

**Cause.** `releasedFilesLeft` was the count of all data files.

**Fix.** After a listing that changes a ranged source, a worker counts the files that `release` would print, and the ledger keeps that
count. An unknown count is left out. Subtracting a fixed number would go wrong once the next range's job has released files.

**Cost.** One read of the shard's manifest pages for each listing that finds its source changed, and only under a range.

**Test.** `StatusPageOnClusterTest.onlyFilesThatReleasePrintsAreCountedAsLeft`, and `TrailTest`.
