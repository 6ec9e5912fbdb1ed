# On versioned SeaweedFS a listing of 40,000 folders did not end (narrowed)

**Found by** the third tester of the clients (a model).

**How it showed.** On a busy machine, `certificate` gave up after 348 s with "S3 stopped answering", where 0.5.0 took 9 s.

**Cause.** The check for [hidden files](seaweedfs-hides-folders.md) listed all versions. SeaweedFS walks from the top for each page of those, and a page had a fixed 15 s.

**Fix.** Deleted keys hide only what follows them, so the walk asks of each folder whether anything follows its last entry. Versions are listed only below the common prefix of the
folders where something does, and the wait for a page grows as in any listing.

**Cost.** Up to two more requests for each folder. Where such folders are spread over a large side, the time still grows with the square of its folders.

**Why the rest stays.** Asking for each such folder's versions by itself would not help. In the source of 4.18, every such request reads all entries of each folder above its prefix,
so the time would grow with the number of such folders times that of all. The requests for each folder are the only sign of files behind empty folders and deleted keys.

**Test.** `BlindSpotsTest.versionsAreListedOnlyWhereDeletedKeysEndAFolder`, and two cases of `OpenListingCostsTest`, which are expected to fail.
