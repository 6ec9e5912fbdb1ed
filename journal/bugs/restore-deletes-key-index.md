# A restore deleted the key index of checked rows

**Found by** the tester of restores and upgrades (a model).

**How it showed.** Checked rows that had been compacted with later ones were `unaccounted` after a bundle of 0.7.0 was restored.

**Cause.** A job without a release gives way to the bundle's, under a new id, and its scratch is emptied.

**Fix.** The needed runs are first copied to the folder of restored keys. Keeping the id would have let late entries of the old job apply to the new one.

**Cost.** Those runs pass through the leader once, one at a time.

**Test.** `PartialRestoresTest.aBundleWithoutKeysLeavesTheLedgerItsOwn`
