# delta-rs read 9999 as 1816

**Found by** a tester of 0.7.0's tables (a model).

**How it showed.** Spark stored 9999-12-31 as INT96, which is its default. The table passed, delta-rs read 1816, and its compaction stored that.

**Cause.** Arrow's readers take INT96 as nanoseconds in 64 bits, and we checked only for lost digits.

**Fix.** `ValueTrap` refuses such values for delta-rs and for pyiceberg, which proved to share the fault. It also refuses old days in the legacy calendar for delta-rs.

**Cost.** Such a file is refused until it is written anew, or the job rules the engine out.

**Test.** `EnginesReadBackTest.noTablePassesForAnEngineThatMisreadsIt`.
