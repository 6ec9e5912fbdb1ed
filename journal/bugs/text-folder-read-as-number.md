# Engines guess a folder's text to be a number (not refused)

**Found by** a tester who followed up the leads (a model).

**How it showed.** With the folder `zip=00501` the shard is VERIFIED, and Polars reads 501.

**Cause.** A folder has no type. Every writer names it so for the text `00501`, and engines guess unless they are given the type.

**Fix.** None. The name holds every character of the value, and `hive_schema` in Polars or `hive_types` in DuckDB reads it exactly. The manual names the case.

**Test.** The behaviour is unchanged, so there is no new test.
