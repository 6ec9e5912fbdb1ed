# `bytesFetched` left out repeated reads

**Found by** a reader of the journal (a model).

**How it showed.** A file that failed the store's checksum once was fetched twice, and counted once. One that failed for good was not counted.

**Cause.** The task added the file's size after the read.

**Fix.** The store reports the bytes of a whole read as they arrive. A request that breaks off is resumed at its last byte, so it repeats none.

**Test.** `AmazonTest.aReadThatIsRepeatedCountsTwice`
