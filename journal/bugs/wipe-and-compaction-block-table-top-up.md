# After a wipe, a compaction blocks a table's top-up

**Found by** a developer (a model), as what [an earlier fix](compaction-strands-verified-table-top-up.md) had left.

**How it showed.** A released table got a late row, the archive was compacted, and the work store was wiped. Both sides were equal, but the shard was REFUSED.

**Cause.** The released rows' keys, slices and files are all gone. Nothing then picks them out of the archive, and their digest says nothing of a larger set.

**Fix.** None was tried, since the keys would have to outlast the work store. **The bug is open.**

**Test.** `ChangedTableTest#aCompactedTopUpOutlastsAWipe`, which is expected to fail.
