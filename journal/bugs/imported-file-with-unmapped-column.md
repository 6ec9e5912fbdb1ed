# An imported file with a further column passed

**Found by** a tester (a model), on the real programs.

**How it showed.** `add_files` imported a file with a column that the table never had. The source was released, and every scan by pyiceberg failed.

**Cause.** The reader passed over the columns that it did not seek, and pyiceberg needs each in the name mapping.

**Fix.** A file without ids has a flaw for pyiceberg if the mapping lacks any of its columns or fields. [Its identity stays the same](../table-histories.md) when the table gains a column.

**What remains.** A new tester (a model) found two faults of this fix. A dropped column without statistics was called unmapped, which is mended. And a new column without statistics changes every file's identity in a table with a name mapping, which voids its verdicts. That stays, since the old bug was a false pass. The cure is to hand the mapping to the reader outside the identity, and to void in another way when it loses a name.

**Test.** `EnginesReadBackTest`, on the histories `unmapped_*`, and `IcebergTrapsTest.aColumnThatJoinsTheNameMappingChangesNoImportedFile`.
