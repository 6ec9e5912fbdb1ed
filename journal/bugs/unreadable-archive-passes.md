# Bounds of the wrong form, and JSON that is none, passed

**Found by** the tester of Parquet and values (a model).

**How it showed.** DuckDB could read no row of a VERIFIED file with 8-byte bounds on an INT32 column, or with an empty string annotated as JSON.

**Cause.** Longer bounds were taken by their first bytes, and JSON was checked only for UTF-8.

**Fix.** Bounds have their exact width, and text bounds are UTF-8. Values annotated as JSON are parsed, which costs a pass over them. The parser takes NaN and a trailing comma, as DuckDB does.

**Test.** `MisleadingArchiveTest.boundsHaveTheirTypesForm` and `whatIsAnnotatedAsJsonIsJson`.
