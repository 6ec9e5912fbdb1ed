# A row that did not fit the heap was refused without its key

**Found by** a review of the known bugs of 0.7.0 (a model).

**How it showed.** With a row of 200 MB and a heap of 256 MB, `verify` said only that a task could not be worked on.

**Cause.** The driver runs out of memory before it hands the row over.

**Fix.** After that error, the worker asks the server for a row of over a tenth of the heap in that slice, and names it. Limiting each row on the server would have slowed every read.

**Cost.** None in a read that succeeds.

**Test.** `UnusualTablesTest#aRowThatIsTooLargeIsNamed`
