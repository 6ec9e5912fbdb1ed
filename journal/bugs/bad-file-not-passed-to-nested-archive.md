# A finding missed an archive that lay inside the finder's

**Found by** the tester of the deletion gate (a model).

**How it showed.** With `eu-old/` beside `eu/`, the job over `eu/` went on releasing.

**Cause.** The test for a chunk's bounds needed both orders of listing to agree.

**Fix.** Either order is enough, if the chunk's common prefix fits the folder. After every round, `OtherJobs` holds all that the job has read against the other jobs' archive scans, by name, size and version.

**Cost.** One pass over the manifest pages of each job that may share files. A false match costs the read of one chunk.

**Test.** `FileFindingsTest.aFileOfAnArchiveThatLiesInsideTheFindersBesideAFolderOfALongerName`.
