# A receipt named a server that had not given the rows

**Found by** a tester (a model).

**How it showed.** The address moved from a stale copy to the primary in mid-release. The guarded DROP there took a value that the archive lacked.

**Cause.** Only the last count said which server it had reached.

**Fix.** Every slice and count must find the same server and table, within its own transaction. Otherwise the read starts again, up to three times. [The options](../database-guards.md#knowing-the-table) are in the journal.

**Cost.** A restart or a fail-over costs the whole read that is under way.

**Test.** `DatabaseFaultsTest#aReleaseComparesAllRowsOnTheServerThatItNames`
