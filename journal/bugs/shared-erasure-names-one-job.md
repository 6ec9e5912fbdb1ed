# A shared erasure named one job, and counted the rows of all

**Found by** a model, as a tester.

**How it showed.** `erase` and its dry run printed "2 rows, in the job wave-1", although one of the rows was another job's. So did the erasure's withdrawal.

**Cause.** The line named the job that keeps the act, and not the record's `jobs`. A withdrawal's record had no such list, and did not repeat that the count was a lower bound.

**Fix.** The line names all of them, and a withdrawal takes `jobs` and `exact` from its erasures.

**Cost.** None.

**Test.** `ErasureJobsTest.aCountOfSeveralJobsNamesThemAll`.
