# Spark read 1970 from a released Iceberg table

**Found by** a tester of 0.7.0's tables (a model).

**How it showed.** An imported file stored timestamps in milliseconds, and the table kept no bounds. The source was released, and Spark read 2024 as January 1970.

**Cause.** Any coarser unit counted as fitting.

**Fix.** `StoredForms` accepts only stored types that the engines were shown to read.

**Cost.** Such a file is refused until it is written anew, or the job rules the engine out.

**Test.** `EnginesReadBackTest.noTablePassesForAnEngineThatMisreadsIt`.
