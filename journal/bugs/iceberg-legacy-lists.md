# Spark failed on released lists in the two-level layout

**Found by** a tester of 0.7.0's tables (a model).

**How it showed.** `add_files` imported lists in Parquet's legacy layout. The table passed, and Spark's query failed.

**Cause.** Any layout that our reader knows was accepted.

**Fix.** Iceberg takes only the three-level layout. Delta also takes Spark's two-level one, which both of its engines read.

**Cost.** Such a file is refused until it is written anew.

**Test.** `EnginesReadBackTest.noTablePassesForAnEngineThatMisreadsIt`.
