# A contradicted release passed once one of its files was gone

**Found by** the third tester of the deletion gate (a model).

**How it showed.** The released files gave other rows than their release, and the shard was MISMATCH. One more file was deleted, the archive changed, and the shard was VERIFIED and printed.

**Cause.** The digest can be made only of all files, and nothing kept what it had shown.

**Fix.** The release keeps that finding, until all its files are read again and give its digest.

**Wrong turns.** The first fix looked at the finding only while some files were left. The same tester deleted them all, and `release --live-rows` licensed the database's `DELETE`.

**Cost.** One entry for each released shard of an earlier version.

**Test.** `RereadingTest.aContradictionStaysWithItsDigest` and `ContradictedReleaseTest.aFindingOutlastsTheNextDeletion`.
