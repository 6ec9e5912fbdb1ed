# An empty partition value passed for NULL

**Found by** a tester of 0.7.0's tables (a model).

**How it showed.** A load turned NULL into empty text in a partition column. It passed, and Spark's `IS NULL` found no row.

**Cause.** We read it as the protocol and delta-rs do, and Spark does not.

**Fix.** An empty value of a text or binary partition is a flaw of its file.

**Cost.** Such a file is refused until it is written anew, or the job rules the engine out.

**Test.** `DeltaReadingsTest.anEmptyPartitionValueIsNotNullToSpark`.
