# Polars read a passed 24:00:00 as NULL

**Found by** a tester who followed up the leads (a model).

**How it showed.** An archive with the TIME 24:00:00 was VERIFIED, and Polars read NULL there.

**Cause.** The format defines TIME as the units after midnight. PostgreSQL and DuckDB have 24:00:00 as a value, DuckDB writes and reads it so, and the range of Polars ends just before.

**Fix.** Such an archive file is refused as `read-back`. We had first left it, since no other TIME holds that value. But text does, and a compaction by Polars would lose it for good.

**Cost.** An archive with that value must store the column as text. Each TIME takes one more comparison.

**Test.** `ReadBackTest.aTimeMustLieBeforeMidnight`.
