# A failed second read of a source stopped its worker for good

**Found by** a tester of plain files, tables and stores (a model).

**How it showed.** A store denied one read of a source file while offenders were sought. The worker then took no further task, even after the store had recovered. No release had this bug.

**Cause.** Such a finding names no shard. The leader looked up that shard's scan before it asked whether the file was the archive's, and threw. A worker repeats an unanswered finding before each poll, so it never polled again.

**Fix.** The leader looks for a scan under way only if the file is the archive's. The worker still waits for an answer to each finding, because dropping one could open the gate.

**Cost.** None.

**Test.** `FindingsOnNodesTest.aFailedSecondReadOfASourceStopsNoWorker`.
