# Spark's LZ4 page with a large value was called damaged

**Found by** the tester of the clients (a model).

**How it showed.** A value of 300 KB made its file `file-damaged`.

**Cause.** After a write beyond its buffer, Hadoop ends the page with an empty block, which was decompressed as a piece.

**Fix.** A piece without bytes is passed over once the page is full.

**Cost.** None.

**Test.** `HadoopLz4Test`.
