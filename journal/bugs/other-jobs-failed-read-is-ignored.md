# Rot that looked like a mistake in a job file stopped no other job

**Found by** the tester of the deletion gate (a model).

**How it showed.** One job refused the file for a column's name, and the other released.

**Cause.** Checksums were compared only if the whole archive had parsed.

**Fix.** A faulty file's checksum is kept too. After every round, `OtherJobs` holds all that the job has read against the other jobs' archive scans, by name, size and version.

**Cost.** One pass over the manifest pages of each job that may share files. A false match costs the read of one chunk.

**Test.** `FileFindingsTest.rotThatLooksLikeAMistakeInTheFindersJobFile`.
