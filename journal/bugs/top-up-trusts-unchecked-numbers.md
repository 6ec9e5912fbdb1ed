# One wrong bit let a top-up repeat a released key

**Found by** a tester of top-ups (a model), who asked of each number that the search goes by what vouches for it. No release had it.

**How it showed.** A late row had the key of a released one, and the archive held both. The shard was VERIFIED if a worker had one wrong bit in any of three places:

1. The number of the released row's row group, in the key index. The search read another row group, or none.
2. The shard in the file's record. The search looked in that file for another shard's keys.
3. The low half of the late row's fingerprint, when its key was listed. The index drops those bits, so the new file still counted whole, while the read of the old one passed over the released row.

**Cause.** [The search](../late-rows.md) checked a file's extent and the fingerprints in its index, but not these numbers. Its sum shows only that it has found the later rows, and those lay in another file.

**Fix.** The fingerprints that a read meets must add up to those that the index has for the chosen row groups. That also checks the keys as this read decodes them.
The digests in all searched records must add up to the shard's compared digest, which also shows a record or a scan that the search has missed.
And the listed fingerprints must add up as they did in the source's scans. If any sum differs, the join decides.

**Cost.** A read adds up one word for each row. A shard that shares a file with another shard's misplaced row is joined, since such a file's record has no digests.
After a wrong shard in a record, the join misses that file too, and so refuses even a sound top-up until the file is scanned again.

**Test.** `SingleErrorTest.aWrongCatalogChangesNoTopUp`, with `group` and `shard`, and `SingleErrorTest.norDoesTheLastBitOfALaterKeysFingerprint`.
