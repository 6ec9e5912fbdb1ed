# An erasure selected another field in a job that named headerless CSV differently

**Found by** a tester of CSV (a model).

**How it showed.** Two jobs shared an archive without headers, and listed two columns in opposite orders. An erasure by one of them freed other rows in the second job, whose audit then **passed after the loss of a row that nobody had selected**. Where the second job had wholly other names, `erase` said that its rows were lost, and advised accepting that.

**Cause.** A selector takes a stored name to mean the same column to all jobs that share files. A file without a header stores no names, so each job's `csv.fields` are only its own labels.

**Fix.** `Selector` translates its names by their places into the fields of a job that shares the files.

Lists of erased rows at first still went by names. If two jobs swapped the name of a key column, a list took a second row for an erased one, and the erasure stayed open. A list now keeps its job's fields, and the jobs that shared its files.

**Cost.** A job that is added after the erasure still reads its lists by names.

**Test.** `CsvJobsTest.anErasureSelectsTheSameFieldUnderAnotherJobsNames`, and `CsvJobsTest.anErasureClosesAlthoughAnotherJobSwapsTheKeysName`.
