# A loose bound that was marked exact passed

**Found by** the tester of the clients and connectors (a model).

**How it showed.** DuckDB answered `max(v)` with 100 for a VERIFIED file of 1, 2 and 3.

**Cause.** Bounds were only checked to hold every value.

**Fix.** Some row must reach a bound that is marked exact. That is required only where DuckDB 1.5.1 was seen to answer wrongly: flat columns of integers, decimals, floats, text, dates, times and timestamps. For booleans, JSON, bytes, UUIDs and a struct's fields it answered rightly, so those pass. So does a float with an infinite bound, beside which it uses neither; DuckDB 1.3.2 was reported to write such bounds for a column of infinities. The search ends at the first that does. This refuses a real writer: DuckDB 1.5.1 gives an ENUM the bounds of all its labels, marked exact, and then answers `min` and `max` with `a` and `c` for a file that holds only `b`. The manual gives the cure.

**Test.** `MisleadingArchiveTest.someRowHoldsAnExactBound`.
