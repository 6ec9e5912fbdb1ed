# The gate's time grew with shards times archive files

**Found by** the tester of clients and connectors (a model).

**How it showed.** With 1,000 shards on MinIO and 100,000 local archive files, `certificate` took 427 s of CPU, and the whole `verify` 59 s.

**Cause.** The search for a gateway read the archive's manifest twice for each shard.

**Fix.** One `FindServed` task answers for all shards of a group of 250,000 source files, in one pass.

**Cost.** None.

**Test.** `ServedFolderTest.oneSearchServesAllShards`
