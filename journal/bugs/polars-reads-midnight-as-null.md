# Polars reads 24:00:00 as NULL (not refused)

**Found by** a tester who followed up the leads (a model).

**How it showed.** An archive with the TIME 24:00:00 is VERIFIED, and Polars reads NULL there.

**Cause.** The format defines TIME as the units after midnight. PostgreSQL and DuckDB have 24:00:00 as a value, DuckDB writes and reads it so, and the range of Polars ends just before.

**Fix.** None. The file holds exactly the source's value, and no other TIME does, so a refusal would have no cure. The manual names the case.

**Test.** The behaviour is unchanged, so there is no new test.
