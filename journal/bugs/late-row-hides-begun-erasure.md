# A late row hid that an erasure had begun

**Found by** a model, as a tester. Its script was `late_row_hides_begun_erasure`.

**How it showed.** One row of an open erasure had gone, and a late one had come. A second erasure selected the gone row too, and closed. After the first was withdrawn, the audit passed with that row, and failed without it.

**Cause.** The announcement compared counts, so the second erasure did not wait for the first.

**Fix.** An erasure counts as begun unless some pick of the archive gives the very digest that it takes.

**Cost.** An erasure may wait for an overlapping one that has not begun, if no pick leaves the late rows out.

**Test.** `ReturnedRowsTest.aLateRowDoesNotHideThatAnErasureHasBegun`.
