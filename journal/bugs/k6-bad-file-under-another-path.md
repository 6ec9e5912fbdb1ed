# A finding missed a job that reached the file under another path

**Found by** the tester of the deletion gate (a model).

**How it showed.** A job over an access point's alias went on releasing.

**Cause.** Findings were passed on by the text of a path.

**Fix.** After every round, `OtherJobs` holds all that the job has read against the other jobs' archive scans, by name, size and version. A chunk that could not be read counts against all of its files. Under another path, the doubt thus comes when the finder's scans have ended.

**Wrong turns.** The first test used a symbolic link, which the job file resolves, so both jobs had one path.

**Cost.** One pass over the manifest pages of each job that may share files. A false match costs the read of one chunk.

**Test.** `FileFindingsTest.aFileThatTheFinderReachesUnderAnotherPath`.
