# A key that SeaweedFS files beyond its range went unseen

**Found by** reading the search for hidden files (a model).

**How it showed.** On a versioned bucket, a range of the listing ended at `a-0`. The live key `a-1` and 20,100 deleted keys `a-m…` followed. The listing lacked the key `a`, and nothing was refused.

**Cause.** The key `a` is filed as `a.versions`, after all of those. `FolderWalk` took the folder for complete once it had seen an entry beyond the range's end, and `a` does not belong to the next range.

**Fix.** Such a key can only be a beginning of that last entry's name. So the walk asks for each beginning that lies in the range and would be filed later.

**Cost.** A few requests at the end of a range.

**Test.** `BlindSpotsTest.seaweedFsHidesAKeyThatIsFiledBeyondItsRange`.
