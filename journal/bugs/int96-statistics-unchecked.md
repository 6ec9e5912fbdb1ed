# INT96 statistics went unchecked

**Found by** the tester of Parquet and values (a model).

**How it showed.** DuckDB missed a row of a VERIFIED file whose INT96 bounds were ordered as bytes.

**Cause.** The format gives INT96 no order, and the check assumed that engines draw no conclusion.

**Fix.** The bounds are checked in the order of time.

**Test.** `MisleadingArchiveTest.int96BoundsFollowTheOrderOfTime`.
