# A restore dropped a check that the release had never known

**Found by** the tester of the operator's tools (a model).

**How it showed.** A new state verified 9 rows, and the old one then released 6. The new state passed a check, its source was deleted, and the bundle was restored. The archive lost the 3 later rows, and `audit` exited with 0.
A restored backup that had checked as many rows as the release, but others, passed their loss too.

**Cause.** The fix of [a superseded check](restore-heeds-superseded-check.md) dropped any certificate whose verdict was older than the release, and only counts were compared.

**Fix.** A release takes a certificate's place only if both have one hash key, and the release's own verdict is the later one. Under one hash key, digests are compared too. This is worked out before the restore is
committed, so the ledger's format stays.

**Cost.** If two states both go on, and the one that releases has erased rows which the other had certified, the shard is `unaccounted` after the restore.

**What cannot be closed.** A new state's digest of as many rows says nothing under the bundle's hash key, and the source that could be hashed again is gone. Fewer rows may all be among the released ones.
To refuse either would refuse, for good, a new state that had checked the very rows of the release.

**Test.** In `CertifiedRowsTest`, `soDoesAStateThatChecksAnOlderVerdictAfterAnothersRelease` and `aBackupThatHasCheckedAsManyOtherRowsShowsTheirLoss`. `norDoesANewStateThatHasCheckedAsManyOtherRows` is expected to fail.
