# A manifest held the SHA-256 of a misread

**Found by** the tester of the stores (a model).

**How it showed.** One wrong bit in a footer left the rows equal, and the checksum wrong.

**Cause.** The one unchecked read was hashed. For large files, only a CRC tied the parse to that read.

**Fix.** [Every scanned byte is confirmed](../confirmed-reads.md) by the store's checksum or a second read. SHA-256 ties the parse to it.

**Cost.** See that page.

**Test.** `ConfirmedReadsTest.theManifestHasTheChecksumOfTheStoredBytes`, `LargeFileTest.aMisreadThatKeepsTheBlocksCrcIsNoticed`.
