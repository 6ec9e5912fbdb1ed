# Spark missed rows through a generated Delta partition

**Found by** a tester of tables (a model).

**How it showed.** A table was partitioned by a column that is generated as `CAST(ts AS DATE)`, and had been written in another time zone than the reader's. It was VERIFIED, and Spark's filter on `ts` found no row.

**Cause.** Spark turns a filter on the base column into one on the partition, in its session's zone. We never read the expression.

**Fix.** `Generation` evaluates the forms from which Spark derives filters, and each row is held to its file's partition, whether or not the job compares either column. Where the result depends on a zone, the job must give `archive.timeZone`. An expression of an unknown form is refused, unless it has a part through which Spark is known not to look, such as `%`.

**Options.** Checking in UTC would refuse sound tables and pass misread ones. Refusing every generated partition would refuse the commonest way to partition Delta by day.

**A wrong guess.** The first trial refused a table that Spark had written with `date_trunc('HOUR', ts)` in Berlin, and we suspected our arithmetic. But Spark had put both of the hours that autumn repeats into one partition, and its own filter misses the second.

**Cost.** Such a table has a calendar computation for each row and generated partition. That was not timed. Other archives pay nothing.

**Test.** `GeneratedPartitionsTest` holds our answer to Spark's own filters. `DeltaReadingsTest.aGeneratedPartitionIsHeldToItsExpression` has hand-made logs.
