# A source that was partitioned by a float of 32 bits or by bytes was refused

**Found by** reading the check of source folders (a model).

**How it showed.** A file with the `float` 0.1 in the folder `v=0.1/` contradicted its folder. 0.5.0 ignored the folder, and passed.

**Cause.** A folder had one meaning: a double, or bytes in hex.

**Fix.** The rows must hold one of the values for which a writer makes that folder. A file that leaves the column to its folder still gets the double, or the hex.

**Cost.** None.

**Test.** `SourceFolderColumnsTest.aFolderAgreesWithItsFileInAnyWritersSpelling`.
