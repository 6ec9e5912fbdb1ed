# A damaged archive counted as whole

**Found by** a later tester of the deletion gate (a model).

**How it showed.** A released archive's file had rotted, and its audit had said so. A second job released a compacted copy without a released column. So it did if the old files lay in `.Trash-0/` below the archive.

**Cause.** The gate asked only whether a listing still showed the files.

**Fix.** An archive is not whole while its job has a file in doubt, or a released or certified shard whose last verdict was not VERIFIED. The absence of a certified source is no such failure, but [its archive is still held against its digest](rot-behind-a-checked-source.md). A file that has moved below a hidden name counts as gone. Rot that no read has met yet remains unknown.

**Cost.** A job that could read that archive, and leaves a column out, waits until the earlier job's released shards verify again.

**Test.** `OnlyCopiesTest.orWhoseOldFileHasRottedOrLiesInTheTrash` and `orWhoseCheckedRowsHaveFailedSince`
