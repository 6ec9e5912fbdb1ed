# A compaction stranded a table's top-up

**Found by** a model, as a tester of fixes (`compaction_strands_verified_table_top_up`).

**How it showed.** A late row lay among released ones in a table that was the source. Once the archive had been compacted, the shard was refused.

**Cause.** Only their keys could then pick the released rows, and scratch gives up a source's keys once it is released. Such a top-up also kept no keys of its own.

**Fix.** Scratch keeps those keys until a survey finds the table empty or gone, and the keys of all its releases are tried together (`TableKeys`). A verdict that has held the released rows also proves them.

**Cost.** Scratch keeps the key index of a released table until the first `verify` after its deletion. If the work store is wiped before a compaction, the late rows must still be exported alone.

**Test.** `ChangedTableTest`
