# `init` took a row of only text for a header

**Found by** a tester of CSV (a model).

**How it showed.** The draft had the first row's values as the names of columns, and proposed to rename the archive's columns to them. Only the counts would have stopped that job.

**Cause.** A first line counted as a header unless a field looked like a number, a date or the like.

**Fix.** It is a row if the other side has none of its fields as a name, and either has one as a value or another file begins otherwise.

**Cost.** Where both sides are one such file with the same first row, nothing tells, and the operator must see it in the draft.

**Test.** `CsvJobsTest.initTakesNoRowOfTextForAHeader`.
