# A listing with very many changes was never recorded

**Found by** the tester of clients, access and stress (a model).

**How it showed.** 2,000 shards stayed VERIFIED though each had new source files.

**Cause.** The listing's entry names up to ten changed files a shard, and passed 16 MiB.

**Fix.** The writer splits any larger entry into parts, which the ledger applies with the last one ([format 4](../ledger-format-4.md)).

**Cost.** The entry is in the heap of each control node up to three times for a moment.

**Test.** `FencedEntriesTest.aLargeEntryCountsOnlyWithItsLastPartAndOnlyIfNoneIsLost` and `LargeEntriesTest.aSmallEntryDoesNotOvertakeALargeOne`.
