# An uncompared column shadowed a compared one

**Found by** a tester who followed up the leads (a model).

**How it showed.** DuckDB returned the uncompared `BODY` for `select body` on a VERIFIED file.

**Cause.** Names were matched exactly, and DuckDB ignores their case.

**Fix.** An archive file is refused if such a column comes before the compared one. After it, DuckDB renames the uncompared one, which is sound.

**Test.** `MisleadingArchiveTest.anUncomparedColumnDoesNotShadowAComparedOne`.
