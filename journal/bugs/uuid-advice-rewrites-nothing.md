# The cure for a table's UUID bounds rewrote no file

**Found by** a tester (a model), with Spark 4.1.2 and Iceberg 1.12.

**How it showed.** The [refusal](uuid-range-drops-a-file.md) said to have Spark rewrite the file. Spark's `rewrite_data_files` then rewrote nothing, since by default it only compacts, so the bounds stayed.

**Fix.** The refusal names the option `rewrite-all`. With it, a plain table, a sorted one and one that was partitioned by the UUID each passed, and four kinds of `DELETE` lost no row.
Before the cure, a `DELETE` by a range lost rows in each of the four tables with bounds or such a partition. Shards that 0.8.0 had released with them still passed their audits, with the remark.

**Test.** None repeats Spark's part.
