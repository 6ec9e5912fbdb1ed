# The test of MySQL's JSON stalled on a large document

**Found by** the tester of stores (a model), on the new fix.

**How it showed.** A document with a long decimal and 200,000 strings was not read in 100 s. No release had this.

**Cause.** [The test for typed values](mysql-prints-different-values-alike.md) fell back on a search of all strings, which is quadratic in its matches.

**Fix.** It seeks only strings that look like a printed date, time or binary value.

**Cost.** A document with both a long number and some 100,000 such strings is still slow.

**Test.** `MysqlTest#jsonWithALongNumberAndManyStringsIsReadInTime`
