# Spark filled a NULL struct from its partition

**Found by** a tester (a model), on the real programs.

**How it showed.** A table was partitioned by the only field of a struct. The source was released, and Spark's compaction turned each NULL struct into a struct of NULLs.

**Cause.** Spark reads no column for an identity partition, and so cannot learn that the struct is NULL.

**Fix.** A file has a flaw for Spark if all stored fields of an optional struct are identity partitions, and all are NULL. Files with a value pass.

**Test.** `EnginesReadBackTest`, on the histories `*struct_*partition*`.
