# An edit let a check pass on a live archive with a bad file

**Found by** the tester of the core (a model).

**How it showed.** A harmless edit at the end of a check removed the mark that stops every shard.

**Cause.** Every edit cleared that mark, though verdicts can outlast an edit.

**Fix.** The mark stays while the archive is live, until a listing replaces it.

**Cost.** None.

**Test.** `FencedEntriesTest.anEditLeavesALiveArchiveStoppedUntilAListingSaysOtherwise`.
