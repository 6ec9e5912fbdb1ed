# A source in a bucket with a dot in its name could not be released

**Found by** the tester of the fixes of custody (a model). 0.7.0 has it too.

**How it showed.** `s3://my.bucket/src/shard=0/` was VERIFIED, but `release` ended with "the workers cannot go on: s3:/".

**Cause.** RDS names a table's folder `schema.table`. Within three levels of a file, the bucket was taken for such a folder, and status files were sought above it.

**Fix.** A bucket is no table's folder.

**Test.** `ExportedTablesTest`.
