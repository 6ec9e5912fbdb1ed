# Nothing read the archive of a source that was deleted on a check

**Found by** the fourth tester of the deletion gate (a model).

**How it showed.** Every source passed `check` and was deleted. An archive file rotted, and no command read it again. A second job then released the last sound
copy without a column, since the first archive still counted as whole.

**Cause.** An absent source was refused before the archive was read, and `audit` did not start without a release.

**Fix.** Such a shard's archive is held against the digest of its last certificate. A difference refuses it as `unaccounted`, which the chain rule heeds. An audit of
the job's own archive does this too, and starts once any shard is certified.

**Wrong turns.** To call every such archive damaged would stop each later job that leaves one of its columns out, for good.

**Cost.** `verify` reads the archive although every source is absent. `audit` exits with 3, and no longer with 2, for a job with certificates but no release. The digest
is not used once the job's columns, key, range or map have been edited, and rot that no read has met stays unknown.

**Test.** `UnreleasedLossesTest.theLastSoundCopyOfCheckedRowsKeepsItsColumns` and `anAuditHoldsTheArchiveAgainstACheckedSourceThatIsGone`
