# Rot that a migration read as its source stopped no release

**Found by** the tester of the deletion gate (a model).

**How it showed.** The job whose archive it was went on releasing.

**Cause.** Only archives' scans were compared.

**Fix.** After every round, `OtherJobs` holds all that the job has read against the other jobs' archive scans, by name, size and version.

**Cost.** One pass over the manifest pages of each job that may share files. A false match costs the read of one chunk.

**Test.** `FileFindingsTest.rotThatTheFinderReadsAsItsSource`.
