# A job without a certificate released erased rows

**Found by** a tester (a model), on 0.9.0.

**How it showed.** Two jobs compared two years of one archive. A tenant was erased under the first, and the second year's export was archived again. The second job verified and released it, and `audit --all` passed.

**Cause.** A closed list was handed to the erasure's jobs, and `ErasureJobs` leaves out a job that owes nothing yet. A job that came later had no list either.

**Fix.** `ArchiveLists` looks the closed lists up by archive whenever `verify`, an audit or `erase --gone` needs them. A first gate asks them too where another job may have closed an erasure since the verdict: a folder that is moved aside and back keeps its versions, so that verdict would stand. An acceptance now takes only the rows of its job's range off a list.

**Options that lost.** Giving the list to every covered job misses the jobs that come later. See [the design](../exact-lists.md).

**Cost.** Such a job reads the key columns of the shards that have listed rows. A bundle has only the lists of its own job's erasures.

**Test.** `ArchiveListsTest#aJobWithoutACertificateRefusesTheErasedRowsUntilItAcceptsThem` and `#soDoesItsGateIfTheVerdictIsOlderThanTheErasure`. `#aCopyStillOwesTheRows` is the sound case.
