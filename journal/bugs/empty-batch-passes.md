# An export that died before the first file of a batch passed

**Found by** a tester of plain files and stores (a model).

**How it showed.** `shard=0/1/` had its files and `_SUCCESS`, and `shard=0/2/` was empty. The shard was VERIFIED.

**Cause.** Only a folder with a file counted as a batch.

**Fix.** An empty local folder or folder marker counts too, unless it is hidden or skipped. It has a message of its own, and stops no shard whose source has been released, since a deletion leaves empty folders.

**Cost.** One more short listing where a range of the listing starts or ends at a folder in which it saw nothing. A folder that an earlier deletion has emptied must be removed if a later export is marked beside it.

**Test.** `LeftOutTest.anEmptyBatchBesideAMarkedOneIsUnfinished`, and three cases of `ListingCheckTest`
