# A SQL_ASCII database was refused if a bound was not ASCII

**Found by** a review of the known bugs of 0.7.0 (a model).

**How it showed.** The server rejected the query for the second slice.

**Cause.** Bounds were written with Unicode escapes, which that encoding cannot convert.

**Fix.** Such a bound is sent as hex for `convert_from`. That function gives its result the collation "C", which would override the column's, so the text passes through `textout` and `textin`. Names outside ASCII still need escapes, and stay refused there.

**Cost.** None.

**Test.** `UnusualTablesTest#anyKeyCanBeABound`, `UnusualTablesTest#suchABoundKeepsItsColumnsOrder`
