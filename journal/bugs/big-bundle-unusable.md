# A large bundle could be neither restored nor audited

**Found by** the tester of clients, access and stress (a model).

**How it showed.** `bundle` exited with 0, and `restore` and `audit --bundle` crashed once the releases passed 16 MiB.

**Cause.** All releases went into one entry of the log.

**Fix.** The writer splits any larger entry into parts, which the ledger applies with the last one ([format 4](../ledger-format-4.md)).

**Cost.** The entry is in the heap of each control node up to three times for a moment.

**Test.** `LargeEntriesTest.releasesOfManyFilesAreRestored`.
