# A table's metadata could exhaust a worker's heap

**Found by** a model that read the code.

**How it showed.** A worker held all Delta commits since a checkpoint, any metadata file of up to 1 GiB, and 64 whole delete files at once.

**Cause.** No limit depended on the heap.

**Fix.** `MetadataBudget` refuses a file, or a run of commits, of more than a twelfth of the heap. Large delete files are read in ranges, and reading ahead counts their bytes. The twelfth is an estimate, and holds for each task, not for their sum.

**Cost.** Such a table needs a checkpoint or a larger heap.

**Test.** `DeltaReadingsTest.commitsThatWouldExhaustTheHeapAreRefusedUntilACheckpoint`. The delete files have no test of their memory.
