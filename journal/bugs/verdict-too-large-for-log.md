# A sound shard stayed PENDING for the size of its verdict

**Found by** the tester of the comparison (a model).

**How it showed.** With tens of thousands of hourly folders, every run broke off.

**Cause.** A verdict holds its source's pages, one for each folder here, and passed 16 MiB.

**Fix.** The writer splits any larger entry into parts, which the ledger applies with the last one ([format 4](../ledger-format-4.md)).

**Cost.** The entry is in the heap of each control node up to three times for a moment.

**Test.** `LargeEntriesTest.aSmallEntryDoesNotOvertakeALargeOne`, on the writer that every session uses.
