# A restore after a check hid one loss, and invented another

**Found by** the fifth tester of the deletion gate (a model).

**How it showed.** In a new state, sources passed `check` and were deleted, and only then was the lost state's bundle restored. If a shard then lost the rows beyond its
release, `verify` and `audit` exited with 0. Another shard, whose archive was whole, was said to lack its certified rows. The newly added comparison with certified digests caused the latter.

**Cause.** The restored job kept the permits. They knew of no release, and their digests were made under the replaced job's hash key.

**Fix.** A restored release is marked if the shard's last permit has more rows. Permits under another hash key are marked too, and no archive is held against them.

**Cost.** Only the count tells, so a later export with as many rows as the release, or fewer, is not noticed. Restores of format 4 marked nothing.

**Test.** `UnreleasedLossesTest.checksFromBeforeARestoreShowALossAndInventNone`
