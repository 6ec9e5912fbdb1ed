# Erased rows passed whenever their remainder was found first

**Found by** the random operator (a model wrote its oracle).

**How it showed.** A shard without a release passed exactly as it was before an erasure, after two acts or an added column. In a released shard, a whole export admitted the rows again, and an emptied one passed with all its rows.

**Cause.** One search served two questions. It stopped at the first proof that nothing was lost, and only that record was checked for being outdated. The digests between two erasures were not kept at all.
Besides, files that are read under other names give no rows, which was the digest of an emptied shard.

**Fix.** `ReturnedRows` searches for outdated records by itself. In a shard without a release, a remainder keeps its last eight digests. A whole shard must have as many stored rows as the scans counted.

**Cost.** Further reads at the audit of an unreleased shard that has had an act and has gained rows, and at a whole export of any shard that has had one.

**Test.** The cases of `RandomOperatorMovesTest.whatTheHuntFoundStaysFixed` on erased rows that return.
