# A top-up brought back rows that an open erasure had taken before the upgrade

**Found by** a tester (a model). No version had the bug.

**How it showed.** An erasure of 0.8.0 was half done at the upgrade. An audit gave it a list. A top-up with one of the rows that were already deleted was then VERIFIED, and no act had allowed that.

**Cause.** The list has only the rows that were left, and it replaces the selection. The stop for [rows without a list](../rows-without-a-list.md) began only when the erasure closed.

**Fix.** Any remainder from before format 12 stops its shard's new rows, whether its erasure is open or closed.

**Test.** `FormerErasuresTest.norThoseThatAnOpenOneHadTakenBeforeItGotItsList`.
