# Half a surrogate pair passes in an archive's JSON

**Found by** the second tester of the input (a model).

**How it showed.** The shard was VERIFIED, and DuckDB could not read the column.

**Cause.** `JsonSyntax` skips strings. RFC 8259's grammar allows such escapes.

**Fix.** Open. Refuse an unpaired escape.

**Cost.** None.

**Test.** `scripts/known-bugs half_a_surrogate_in_json`, expected to fail.
