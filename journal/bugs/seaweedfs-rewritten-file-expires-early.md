# SeaweedFS deleted a repaired archive file before `keptUntil`

**Found by** the third tester of the clients (a model).

**How it showed.** Under an unchanged rule of 365 days, a file that had been overwritten was released with a `keptUntil` 360 days ahead, and was gone a minute later.

**Cause.** The gate counts the days from the last write. SeaweedFS counts them from the key's first, which no answer shows.

**Fix.** As for [a replaced rule](seaweedfs-replaced-rule.md): no rule of SeaweedFS is believed, and a bucket that has one is refused. The cost is recorded there.

**Test.** The case of `SeaweedFsStoreTest.aFileThatWasWrittenUnderARuleIsNeverKnownToLast` in which the rule stays as it is.
