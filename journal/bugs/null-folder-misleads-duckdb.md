# The text `Null` in a folder's name passed, though DuckDB reads it as NULL

**Found by** a trial as a new user would make it (a model).

**How it showed.** DuckDB wrote `author=Null/`, the shard was released, and DuckDB read the author back as NULL.

**Cause.** Only `__HIVE_DEFAULT_PARTITION__` was known as NULL.

**Fix.** An archive folder `name=null`, in any letter case, that is named after a column is a deferred `read-back` fault. Unlike `zip=00501`, no type that a reader could give mends it, and its own writer misreads it. The message gives the percent-encoded spelling, which passes.

**Cost.** None.

**Test.** `ExactValuesTest.anArchivesFolderMustGiveItsValueBack`.
