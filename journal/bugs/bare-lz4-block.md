# An archive passed with LZ4 pages that Spark cannot read

**Found by** a reader of the code (a model).

**How it showed.** `non_hadoop_lz4_compressed.parquet` of parquet-testing passed as an archive file. Spark 4.1 reads the codec, but fails on this file.

**Cause.** Old versions of Arrow wrote a bare block under the codec of Hadoop's framing, and the strict decoder fell back on that too.

**Fix.** The strict decoder takes only the framing. A source is still read, and so is an archive in an audit, with a remark.

**Cost.** None.

**Test.** `HadoopLz4Test.aBareBlockIsReadButIsNotFitForEngines`
