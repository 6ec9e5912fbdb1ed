# An edit of a job lifted the protection of its archive's columns

**Found by** a reading of the code (a model).

**How it showed.** A job was VERIFIED and its source deleted. The job then lost a column and got other paths, and a second job released the compacted archive without that column.

**Cause.** A bare verdict was judged under today's job file, and only the last one was kept. For a certificate, only today's archive path was looked at, and a release of fewer columns took its place.

**Fix.** An edit of the columns or the archive first stores the last VERIFIED with its terms, as a `FormerVerdict`. It stays until a later VERIFIED finds the same rows or the same source files. Every path that the archive has had is listed, and a certificate gives way only to a release of all its columns.

**Cost.** Format 4 keeps one more record for each shard and such edit.

**Test.** `OnlyCopiesTest.orWhoseJobHasBeenEditedSince`, beside `aJobMayStillDropAColumnAndWriteBothSidesAnew`
