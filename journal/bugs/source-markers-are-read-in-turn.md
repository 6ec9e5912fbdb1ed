# Checksum files made an export on S3 nine times slower to verify

**Found by** a tester of plain files, tables and stores (a model).

**How it showed.** An export of 500 tiny files had a `.crc` beside each, as Spark leaves them. At 30 ms a request, `verify` took 75 s, where 0.7.0 took 8 s.

**Cause.** The new [test for rows in a marker](source-marker-hides-rows.md) makes four requests, and a scan examined one marker after another.

**Fix.** A scan examines the files that it does not parse side by side.

**Cost.** The four requests remain.

**Test.** `OtherStoresTest.theChecksumFilesOfAnExportAreExaminedSideBySide`.
