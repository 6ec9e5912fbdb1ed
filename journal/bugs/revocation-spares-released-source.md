# A revoked worker's false result was certified again for a released shard

**Found by** the tester of the operator's tools (a model).

**How it showed.** After the revocation a sound worker read the true source, and still `verify` passed and `release` printed the only copy of a row.

**Cause.** The same as for [an earlier version's false pass](old-release-never-judged-again.md): the other checksum was seen and discarded.

**Fix.** The same.

**Cost.** None.

**Test.** `ContradictedReleaseTest`.
