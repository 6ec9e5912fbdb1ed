# A backup from before a top-up passed with rows that 0.7.0 had erased

**Found by** the tester of restores and upgrades (a model).

**How it showed.** 0.7.0 released a shard and a top-up, and closed an erasure. After the upgrade, the archive of the first release passed its audit.

**Cause.** An erasure makes no remainder of an earlier release, and 0.7.0 marked none as outdated.

**Fix.** The upgrade marks them. See [mending at the upgrade](../mending-at-the-upgrade.md).

**Cost.** None.

**Test.** `FormerStoriesTest.erasedRowsFromBeforeATopUpPassNoAudit`
