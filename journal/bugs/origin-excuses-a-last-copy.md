# A job under `rule: origin` could release the last copy of another job's origins

**Found by** a tester (a model) who moved an archive with a second job. The first job had released its source, and its archive kept `db` only in the folders `old/0/` and `old/1/`. The second job took those folders as its source
in the other order, and its new archive had `db` swapped alike. It was VERIFIED, rightly, but it was also released, although no other place still said from which database each row had come.

**Cause.** The gate excuses an obligation if the job compares all of its columns and every source file has them. It knew that a file may lack an optional or defaulted column, but took the origin for a column that the files have.

**Fix.** The origin counts as lacking unless a footer or a folder `name=value` holds it. The owed rows must then be proved at their home or in the job's own archive, so a faithful move still passes.
At first that held for the job's own obligations too, and a loss in one shard then stopped every other shard's release. So those stay excused while the job's rule and archive are theirs.
The gate of one period's job does prove the other periods' rows, as it proves another table's.

**Test.** `OtherShardingsTest.anArchiveThatIsTakenAsASourceMustKeepItsOrigins` and `OtherShardingsTest.aLossInOneShardStopsNoOtherShardsRelease`.
