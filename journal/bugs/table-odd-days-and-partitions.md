# Filters missed old days and odd partitions

**Found by** a tester of 0.7.0's tables (a model), and [the trials of the engines](../what-engines-read.md).

**How it showed.** Spark's filter missed 1582-10-10 in Delta. pyiceberg missed a partition by a double, Spark failed on one by `fixed`, and delta-rs on a negative decimal.

**Cause.** Each is an engine's fault of which we did not know.

**Fix.** Each is a `Misreading` now. A partition by an instant without a zone became one too, so that a table which Spark never reads can pass.

**Cost.** Such a file is refused until it is written anew, or the job rules the engine out.

**Test.** `EnginesReadBackTest.noTablePassesForAnEngineThatMisreadsIt`.
