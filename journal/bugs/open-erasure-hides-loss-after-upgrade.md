# Rows that 0.7.0 accepted beside an open erasure were not owed

**Found by** the tester of restores and upgrades (a model).

**How it showed.** 0.7.0 accepted a loss, opened an erasure, and accepted the restored rows. After the upgrade they were lost again, and the audit passed.

**Cause.** The erasure had made a remainder of the first acceptance. The second acceptance replaced only that remainder's parent, and nothing marked the remainder itself.

**Fix.** The upgrade drops it, as an acceptance does today. If 0.7.0 has closed the erasure since, the records no longer tell, and the audit refuses. See [mending at the upgrade](../mending-at-the-upgrade.md).

**Cost.** Such a shard with a closed erasure has to be accepted once more.

**Test.** `FormerStoriesTest.rowsThatWereAcceptedBesideAnOpenErasureAreOwed`
