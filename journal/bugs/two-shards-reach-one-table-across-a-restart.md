# Two shards that led to one table passed on a standby, or across a restart

**Found by** the builder of `rule: origin` (a model), by reading.

**How it showed.** Under `rule: origin`, both shards were released from the same table, and the table that nobody had read stayed unarchived.

**Cause.** A table's identity had its server's start, which a restart changes. Standbys were passed over, since they all went by one name.

**Fix.** A standby now goes by its own start. Whenever a shard's server is new to the ledger, the addresses of those other shards are asked again whose last table had the same system identifier, database and OID. An address that leads nowhere is not asked again. Two standbys of one primary still look like those of two clones, but every release under `origin` now reads the primary, where they meet.

**Options that lost.** Comparing the time of the other shard's read with this server's start needs no connection, but misses a fail-over to a standby that has run all along.

**Cost.** Shards that are clones of each other cost one short connection for each pair, once after each restart.

**Test.** `OriginServersTest.twoShardsThatLeadToOneTableAreRefusedAcrossARestart` and `soTheyAreOnOneStandbyButNotOnAClone`.
