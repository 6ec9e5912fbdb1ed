# A gzip header's own checksum was not tested

**Found by** a tester (a model), on the real programs.

**How it showed.** An archive's file contradicted its header's checksum, so that zlib refused it. Its source was released.

**Cause.** The fast decoder hands such a header to Commons Compress, which reads those two bytes without comparing them.

**Fix.** Each member that has the checksum is also opened by the JDK's reader, which tests it. A parser of our own in the fast decoder would have missed the members after one on which that gives up.

**Test.** `CsvReaderTest.theChecksumOfEachGzipHeaderIsTested`.
