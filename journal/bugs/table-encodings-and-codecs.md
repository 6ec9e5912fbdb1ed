# Spark failed on encodings and codecs of released tables

**Found by** a tester of 0.7.0's tables (a model), and [the trials of the engines](../what-engines-read.md).

**How it showed.** Spark failed on Brotli in both formats, on RLE booleans in Iceberg, and on byte stream split in Delta. All passed.

**Cause.** Nothing looked at a page's encoding or codec, beyond decoding it.

**Fix.** Each page of a compared column is held to the lists in `StoredForms`.

**Cost.** Such a file is refused until it is written anew, or the job rules the engine out.

**Test.** `EnginesReadBackTest.noTablePassesForAnEngineThatMisreadsIt`.
