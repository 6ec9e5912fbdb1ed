# Half a surrogate pair passes in an archive's JSON

**Found by** the second tester of the input (a model).

**How it showed.** The shard was VERIFIED, and DuckDB could not read the column.

**Cause.** `JsonSyntax` skips strings. RFC 8259's grammar allows such escapes.

**Fix.** Strings and names with an unpaired escape are refused. So are `+INF` and `+Infinity`, which Jackson takes and DuckDB 1.5.1 does not.

**Cost.** None.

**Test.** `MisleadingArchiveTest.whatIsAnnotatedAsJsonIsJson`.
