# A wiped work store blocks the bundle of a job with a map

**Found by** the second tester of the ledger (a model).

**How it showed.** `bundle` exited with 2 until a `verify` had run.

**Cause.** The export read the map from the work store, and failed without it.

**Fix.** The export leaves a lost map out, and `bundle` adds the job file's if its hash is the job's. Otherwise it saves the digests and warns. An audit
stores the job file's map again.

**Cost.** None.

**Test.** `AuditWithMapTest.theJobFilesMapStandsInForALostOne` and `theDigestsAreBundledEvenWithoutTheMap`.
