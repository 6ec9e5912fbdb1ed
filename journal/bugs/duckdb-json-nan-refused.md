# DuckDB's own JSON with `nan` was refused

**Found by** the tester of the clients (a model).

**How it showed.** An archive that DuckDB wrote and reads got `read-back`.

**Cause.** Jackson knows only some spellings of the numbers that are not finite.

**Fix.** A value that fails is parsed again with each of DuckDB's spellings replaced by a zero.

**Cost.** None.

**Test.** `MisleadingArchiveTest.whatIsAnnotatedAsJsonIsJson`.
