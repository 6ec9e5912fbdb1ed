# A later struct field could shadow a listed one

**Found by** the third tester of input (a model).

**How it showed.** Under a range, an archive's struct had a NULL field `userId` before the listed `userid`. It was VERIFIED, and DuckDB read `userid` as NULL.

**Cause.** The fix that admits later fields compared their names in exact letter case.

**Fix.** A field that equals a listed one but for its case is refused, as without a range.

**Cost.** None.

**Test.** `LaterRowsTest.aLaterFieldMayNotShadowAListedOne`.
