# A flipped bit in a page header passed

**Found by** the tester of Parquet and values (a model).

**How it showed.** DuckDB, Polars and pyarrow all failed on the file, while `verify`, `release` and `audit` passed.

**Cause.** The hand-written Thrift readers required only the fields that they use.

**Fix.** `Grammar` holds an archive's footer, page headers and Bloom filter headers to parquet.thrift. A first version only deferred the fault, and `audit` then named the file but still exited 0. So what the generated readers also reject is now `file-damaged` at once: no working writer makes it, and an audit that passes it is wrong. The price is that an audit no longer compares the rows of such a file, even if an earlier release accepted it. All else is a deferred `read-back`. [The trial of flipped bits](../flipped-bits.md) has the rest and the cost.

**Test.** `MisleadingArchiveTest.aPageHeaderNeedsEveryRequiredField`, and `BitFlipTest`.
