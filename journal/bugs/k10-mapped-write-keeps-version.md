# A source file that was changed through a memory map was released

**Found by** the tester of the stores (a model).

**How it showed.** `release` printed a file with a row that the archive lacked.

**Cause.** A write to a page that is already dirty changes none of the file's times.

**Fix.** The gate reads the shard's local source files against the manifest. Other bytes void the shard, and discard the scan.

**Cost.** Each `release`, and each check that permits a deletion, reads the shard's local source once more.

**Test.** `ConfirmedReadsTest.aLocalSourceFileWithOtherBytesUnderItsVersionIsNotReleased`.
