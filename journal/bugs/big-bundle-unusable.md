# A large bundle could be neither restored nor audited

**Found by** the tester of clients, access and stress (a model).

**How it showed.** `bundle` exited with 0, and `restore` and `audit --bundle` crashed once the releases passed 16 MiB.

**Cause.** All releases went into one entry of the log.

**Fix.** The writer splits any larger entry into parts, which the ledger applies with the last one ([format 4](../ledger-format-4.md)).

**Cost.** The entry is in the heap of each control node up to three times for a moment.

**Test.** `LargeEntriesTest.releasesOfManyFilesAreRestored`.

**A second bundle at the target's size.** A bundle of 150 shards and 195,450 made-up pages of two lines each was restored to three control nodes in 757 s, and bundled again in 1,396 s,
on a machine with a load of 50 to 200. Pages are fetched one at a time, so it is slow, and does not hang. The second bundle had 150 fewer files, which is the number of real pages that the made-up releases no longer name.
