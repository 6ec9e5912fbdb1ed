# MySQL took minutes for JSON with many dates as strings

**Found by** a developer (a model), as what [an earlier fix](json-search-stalls-mysql-read.md) had left.

**How it showed.** A document with a long decimal and 100,000 strings that look like dates took minutes to read.

**Cause.** `JSON_SEARCH` is quadratic in its matches.

**Fix.** It now stops at the first match, and `JSON_TABLE` then gives the type of each part. That took 1.7 s for 300,000 such strings.

**Cost.** The server copies the parts of such a document once for each level of it.

**Test.** `MysqlTest#jsonWithALongNumberAndManyStringsIsReadInTime`, `StoredValuesPropertyTest`
