# An erasure of no rows freed another job's rows

**Found by** a tester of erasures (a model).

**How it showed.** A second job's files had another name for the selected column. `erase` signed 0 rows and opened nothing, yet that job stopped owing
3 rows for good.

**Cause.** Only the first job of a path counted, and it passed over the files that it could not read. The second still got its remainder.

**Fix.** Every job counts for itself, and an erasure that makes a remainder always opens.

**Cost.** None, since the count shares its read with the subtraction.

**Test.** `ErasureJobsTest.aJobWithOtherNamesCountsAndFinishesItsOwnRows`.
