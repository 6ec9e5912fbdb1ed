# One listing exhausts the heap of a control node

**Found by** the fixer of memory (a model), from reading the code.

**How it showed.** A control node with a heap of 250 MB exited with an `OutOfMemoryError` while it listed 40,000 sparse files of 16 GB, each with a path of 2,900 characters.

**Cause.** The budget was asked only after the whole listing. Meanwhile the archive's chunks were also scanned ahead, and so entered the ledger, whatever the budget said.

**Fix.** `ListingPass` adds up the forecast as ranges come in. Nothing is scanned ahead once that passes the free budget, and the listing is refused with `control-full` once the new chunks alone need half the heap. The same cluster then refused the job by name and went on answering.

**Wrong turns.** The first limit was the whole heap, and it left the scans ahead alone; the process still ran out of memory. With `--state`, the process also holds [the ranges that its own worker lists](long-paths-fill-small-heap.md). The refusal at first [forgot what the listing had seen](refused-listing-voids-nothing.md).

**Cost.** An audit of a restored job or of a copy, whose chunks alone need between half the heap and all of it, may have passed before and is now refused. The message names the heap to give.

**Test.** `SessionTest#aListingEndsOnceItHasOutgrownWhatAnyJobMayTake` and `#theLargestJobThatIsAdmittedIsListed`.
