# A table's log stopped only the range in which it lay

**Found by** a tester of the catalog (a model), by reading the code. No release had it.

**How it showed.** An archive of plain folders had become a Delta table, which may drop rows and leave their files. The gate's sums still gave the owed digest if all of those rows lay in other ranges than `_delta_log/`.

**Cause.** A listing that fails or meets a table's log counted as one without files. That proved nothing while each task listed the whole archive.

**Fix.** The task of such a range marks all its shards as unproved, and that mark survives the sum.

**Cost.** A range that cannot be listed stops the proof even if it has no owed row, as it did before archives were cut.

**Test.** `ArchiveRangesTest.aTablesLogInOneRangeLeavesNoProofInAnother`.
