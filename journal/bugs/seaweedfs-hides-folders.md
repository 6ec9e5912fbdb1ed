# SeaweedFS keeps files from its listing (narrowed, still open)

**Found by** reading its source (a model).

**How it showed.** Files in a folder `.uploads` or `*.versions` are never listed. Neither is a file behind 20,100 deleted keys in its folder.

**Cause.** Version 4.18 passes over both names at any depth, and reads only as many entries of a folder as the page has room for.

**Fix.** A source is refused if a listing that starts inside `.uploads/` shows a file. In a versioned bucket the versions are listed too, and a side is
refused if they show a file that the listing lacks, in or below a folder with 1,000 deleted keys. A lower number would refuse files that are merely new.

**Still open.** A folder `*.versions` counts as a deleted key in both listings, so nothing shows its name. Empty folders use up a page as deleted keys do,
and neither listing shows them. A `.uploads` is not found in a folder that has nothing else.

**Cost.** One request for each source folder. SeaweedFS walks from the top for each page of versions, so that listing's time grows with the square of the keys.

**Test.** `BlindSpotsTest`, and `listsOrNamesAFolderThatIsNamedLikeItsVersions` in `SeaweedFsStoreTest`, marked as expected to fail.
