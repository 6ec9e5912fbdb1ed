# An erasure closed because its column had been renamed

**Found by** a tester of erasures (a model).

**How it showed.** An optional column got another name in the archive. The open erasure found no row, and closed with all of them there.

**Cause.** The selector kept the old name, under which the optional column read as NULL.

**Fix.** The selector is read under the job's present names. An erasure also stays open while a record from before it is found whole.

**Cost.** None.

**Test.** `ErasureJobsTest.anOptionalColumnIsFoundUnderItsNewName`.
