# `erase` took the emptied folder of a migrated archive

**Found by** a tester of erasures (a model).

**How it showed.** After another job had released the archive, `erase --gone --shards` under the first job wrote off all of its rows, and a plain
`erase` signed that no row was selected.

**Cause.** The audit followed the rows to their new home, but `erase` read the job's path.

**Fix.** `erase` refuses obligations that a release has moved, unless a job of their new archive is among its jobs. The refusal names the new path.

**Cost.** None.

**Test.** `ErasureJobsTest.aJobWhoseArchiveWasReleasedErasesNothingAtItsOldPath`.
