# A rotten archive counted as whole for a source that was deleted on a check

**Found by** the fourth tester of the deletion gate (a model).

**How it showed.** `verify` had refused an archive file by name. A second job still released the only readable copy without a column.

**Cause.** Only the checked shard's own last decision was heeded, and that says only that its source is absent.

**Fix.** A bad file that refuses any shard of the job counts too. If no shard has a source left, no run reads the archive, and rot stays unknown.

**Cost.** At first [a bad source file counted too](bad-export-taken-for-bad-archive.md).

**Test.** `ReleasedCopyTest`.
