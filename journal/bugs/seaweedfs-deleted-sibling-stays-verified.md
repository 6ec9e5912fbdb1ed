# A deleted file stayed listed beside a sibling folder on SeaweedFS

**Found by** a tester of plain files and stores (a model).

**How it showed.** Files from before versioning were deleted in `acme/` and `acme-corp/`. The second stayed listed, so its shard stayed VERIFIED until the gate, and a sound compaction was refused.

**Cause.** SeaweedFS lists `acme-corp/` after `acme/`, but applies the marker of a listing of versions byte by byte. So a listing from within `acme/` skipped the other's delete marker.

**Fix.** A listing of versions starts before the highest folder below its prefix that holds the range's start.

**Cost.** On a versioned store other than Amazon's, a batch that crosses a folder's end lists that folder's versions again.

**Test.** `SeaweedFsStoreTest.norIsItInAFolderThatSortsBeforeItsElderSibling`.
