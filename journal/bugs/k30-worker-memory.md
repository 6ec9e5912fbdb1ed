# A large file from S3 is mapped into memory whole

**Found by** the tester of clients, access and stress (a model).

**How it showed.** A worker on one core had 2.65 GB resident while it read a file of 1.2 GB a side. The verdict was right.

**Cause.** The store filled one buffer with the whole file, so a large file was a mapped one, and mapped pages count as resident.

**Fix.** A file that is too large for a task's memory is fetched in parts of up to 8 MB, which are checksummed in memory and written to a `DiskCopy`. The store's own
checksum is computed from that copy (`Store.copyChecked`), so such a file is still fetched only once. Every block that is read from the copy must have the CRC-32C that it had
under the SHA-256. If it has not, the worker's disk is blamed, and not the file. Only a single page or footer that is too large for memory is still mapped.

**Cost.** Up to twice the requests for such a file, and two more copies of its bytes in memory. That was not timed.

**Left.** Footers and page headers, of up to 64 MB each, lie outside the readers' budget.

**Tests.** The first three of `WorkerMemoryTest`, and `AmazonTest.aCallersCopyIsHeldToTheChecksumAndFilledAgain`.
