# `explain` failed beside a row outside the range

**Found by** the tester of the clients (a model).

**How it showed.** It exited with 3 for any key of a file that held a later row of a wider type.

**Cause.** It converted every row of the file.

**Fix.** It converts only the rows of the key. A copy of that key outside the range is still shown, and must fit the job.

**Cost.** None.

**Test.** `ExplainLaterRowsTest`.
