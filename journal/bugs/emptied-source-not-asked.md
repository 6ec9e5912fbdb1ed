# A source that was last listed as empty was not asked about replication

**Found by** a tester (a model), as the remains of [another fix](one-worker-asks-about-replication.md). No version had the search.

**How it showed.** One job had released a source, and had then listed it as empty. Its files showed again, as after a listing of an older copy, or a restore. A second job's archive was their replica, under a rule that carries deletions.
That job's gate passed, although the first job's list would have emptied its archive.

**Cause.** The gate skipped such a source, so that a store which was shut down after the deletion would not stop gates for good.

**Fix.** The gate lists the source like any other, with two workers where its store is in doubt. Only if that listing fails does the last one count. A store that is down for a while looks like one that was shut down, so the manual names that risk.

**Cost.** One listing for each emptied source whose name overlaps the archive's, and a second only if the archive has files there.

**Test.** `KeysAndReplicasTest.soDoesASourceThatWasListedAsEmptyAndHasFiles`.
