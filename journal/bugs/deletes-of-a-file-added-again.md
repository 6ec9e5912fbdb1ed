# pyiceberg applied old deletes to a file that was added again

**Found by** a tester (a model), on the real programs.

**How it showed.** A file was taken out of an Iceberg table and imported again, to bring rows back. The source was released, and pyiceberg returned 6 of 9 rows.

**Cause.** The reader followed the specification's sequence numbers. pyiceberg applies all that a live delete file says of a path.

**Fix.** A file has a flaw if an abandoned vector, or an older delete file of its partition, names a row that is not deleted.

**What remains.** A file of positions is not sought in other partitions, which matters only if the file was added again under another partition.

**Test.** `EnginesReadBackTest`, on the histories `*_of_file_added_again`, and `IcebergTrapsTest.positionsDeleteNothingFromALaterFileOfTheSameName`.
