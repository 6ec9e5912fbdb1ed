# A live job passed a later wave on a scan that another job had contradicted

**Found by** the tester of the deletion gate (a model).

**How it showed.** The wave was VERIFIED, and its only good copy released.

**Cause.** A live job was compared only through its standing verdicts.

**Fix.** After every round, `OtherJobs` holds all that the job has read against the other jobs' archive scans, by name, size and version. The task reads a live job's pages from that job's scratch.

**Cost.** One pass over the manifest pages of each job that may share files. A false match costs the read of one chunk.

**Test.** `FileFindingsTest.rotInAFileThatALiveJobHasScannedForALaterWave`.
