# Spark failed on a released column without a type

**Found by** a tester of 0.7.0's tables (a model).

**How it showed.** pyarrow stored a column of only NULLs without a type, and the folder was converted to Delta. It passed, and Spark's query failed.

**Cause.** A leaf of no known type fitted every table type.

**Fix.** It is accepted only where it was shown to work, which for Spark is under an int or a long.

**Cost.** Such a file is refused until it is written anew, or the job rules the engine out.

**Test.** `EnginesReadBackTest.noTablePassesForAnEngineThatMisreadsIt`.
