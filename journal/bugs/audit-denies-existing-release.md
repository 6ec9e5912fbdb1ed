# An audit said of a released shard that it had no release

**Found by** the fourth tester of the deletion gate (a model).

**How it showed.** The summary named a shard whose later, checked wave may be lost as one with "no release here".

**Cause.** Both cases share a code, and the line was written for the first.

**Fix.** The line now says that rows may have been deleted that no release covers.

**Cost.** None.

**Test.** `AuditCommandTest` demands the line, but not its end.
