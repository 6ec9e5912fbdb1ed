# Filters missed NaN in a released Delta table

**Found by** a tester of 0.7.0's tables (a model).

**How it showed.** delta-rs wrote 1, NaN and 2, with 2 as the bound. Spark's filter for NaN found nothing.

**Cause.** Iceberg's rule, that NaN lies outside bounds, was applied to Delta too.

**Fix.** In Delta, NaN is held to the upper bounds of the log and of the file. A bound that is null or NaN is refused for delta-rs, which misses other rows by it.

**Cost.** Such a file is refused until it is written anew without bounds.

**Test.** `EnginesReadBackTest.noTablePassesForAnEngineThatMisreadsIt`.
