# Spark's filters missed rows of a VERIFIED folder

**Found by** the developer of the table checks (a model).

**How it showed.** In a file by pyarrow or parquet-java 1.18 with 1 and NaN, Spark 4.1's `v > 5` and `v = double('NaN')` found nothing. Nor did a filter find 10 October 1582.

**Cause.** These values were looked for only in tables.

**Fix.** `EngineChecks` looks for them in plain archives too, outside lists and maps, by which Spark skips nothing. `notReadBy: [spark]` now works without a format. We ran both cures for NaN: a rewrite by Spark, and a file without statistics.

**Left as it is.** Spark fails on every file with Brotli, nanoseconds or, by default, byte stream split, and DuckDB on every file with Hadoop's LZ4. Those engines lack the feature, say so, and give no wrong answer. A folder has no engines of its own, as a table has, and refusing all that any engine lacks would refuse the defaults of pandas 2 and DuckDB's version 2 files.

**Cost.** A float column with bounds gets one more pass over its values or its dictionary. A date or timestamp gets none if its statistics start after 1582.

**Test.** `ReadBackTest.aDayThatSparksCalendarLacksIsRefused` and `floatBoundsSayNothingOfNaNOrOfAZerosSignUnlessTheirOrderIsTotal`
