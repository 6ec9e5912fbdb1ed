# A job of many shards and settings crashed `verify`

**Found by** the tester of clients, access and stress (a model).

**How it showed.** 10,000 shards with 100 uncompared columns gave exit 4.

**Cause.** A job repeats its source's settings for each shard, and went into one entry.

**Fix.** The writer splits any larger entry into parts, which the ledger applies with the last one ([format 4](../ledger-format-4.md)).

**Cost.** The entry is in the heap of each control node up to three times for a moment.

**Test.** `LargeEntriesTest.aJobOfManyShardsAndSettingsIsRecorded`.
