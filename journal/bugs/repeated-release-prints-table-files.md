# A repeated release printed the files of a new table

**Found by** a tester of stores (a model).

**How it showed.** After a release, a Delta log appeared above the source, as `CONVERT TO DELTA` writes it. Repeating the release printed that table's data files.

**Cause.** A released shard keeps its verdict whatever a listing objects to, and the gate looked only at the verdict.

**Fix.** `check` and `release` refuse a shard that has files in a table's folder.

**Cost.** None.

**Test.** `ReleaseCommandTest.aRepeatPrintsNoFileThatATableHasTakenOver`
