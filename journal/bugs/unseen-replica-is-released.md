# A stopped replica passed for a primary

**Found by** a model that read the journal and the code.

**How it showed.** With only SELECT, a release passed on a stopped replica. MariaDB's guard cannot see channels, so in a circular pair its DROP could travel back.

**Cause.** A user who might not ask for the channels was refused only on a sign of replication, and such a replica shows none.

**Fix.** The server must show that it has no channel. The search for signs is deleted.

**Cost.** The user of every MySQL release needs `REPLICATION CLIENT`, or MariaDB's `REPLICA MONITOR`.

**Test.** `ExchangePartitionTest#aStoppedReplicaIsRefusedAndOnceItIsACopyDropsOnlyItsOwnTable`, `MysqlReplicaTest#onlyAServerThatShowsThatItHasNoChannelIsAPrimary`
