# A restore did not follow a move that 0.7.0 had recorded

**Found by** the tester of restores and upgrades (a model).

**How it showed.** A backup from before the move got the latest bundle, and `audit --all` passed the abandoned copy.

**Cause.** Neither side had a time for its homes.

**Fix.** An upgraded ledger dates its homes by its last verdict or release, and an old bundle by its signature. The times count only if the homes differ. Dating only homes that had left their first path would have undone a move back.

**Cost.** The order rests on the leaders' clocks.

**Test.** `FormerStoriesTest.aRestoreLeavesTheJobAtItsLaterArchive`
