# A zoneless partition beside a range gave Spark extra rows

**Found by** a tester of the fixes for files (a model).

**How it showed.** By reading, and then in a test: a job for February passed a table with the partition `2024-01-31 23:00:00`. Spark in New York reads that file's rows in February.

**Cause.** Such a partition had become a `read-back` fault, which concerns only the shards that have compared rows in the file. No release had this bug.

**Fix.** If the range's column is such a partition, and lies within 18 hours of the range, the fault stops every shard. `timeZone: UTC` lifts it, as does `notReadBy: [spark]`.

**Cost.** None.

**Test.** `DeltaReadingsTest.aZonelessPartitionMustMissTheRangeInEveryZone`
