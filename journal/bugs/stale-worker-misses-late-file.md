# A worker on an older copy misses a late file

**Found by** the tester of the record (a model).

**How it showed.** One worker of two had the endpoint of a snapshot. 3 of 12 and 8 of 12 new jobs were VERIFIED although the real source had a late file; 0.5.0 gave 7 of 12.

**Cause.** Views were compared by each folder's first file, and one worker could draw both listings. The gate's one listing was as exposed.

**Fix.** A second node lists every range of every listing, and all nodes vote on the files in which the two differ. [Comparing views](../comparing-views.md) has the design.
Giving only a run's second listing to another worker would have left the gate, and any void, to one worker.

**Cost.** A cluster lists everything twice, and each top folder's first range three times. `--state` only adds two hashes for each file.

**Test.** `WorkerViewsTest.aWorkerThatMissesALateFileIsOutvoted`, and the five tests after it.
