# A lagging standby gave VERIFIED

**Found by** a model, as a tester of replicas, who left it as a lead. A developer (a model) showed it with `lagging_standby_is_verified`.

**How it showed.** The job named a PostgreSQL standby as its source. Its replay was paused, and the primary had a row that the archive lacked. The shard was VERIFIED, and got a certificate. No row was lost, since such a release needs `--sql`, and the script stops.

**Cause.** Only a release without a script asked whether the server was a replica.

**Fix.** Each count and slice of a survey waits until a standby has replayed a commit from after that task began (`StandbyReplay`). A subscriber or a MySQL replica cannot show as much, and is refused as a source. [The options](../replicas-and-changed-tables.md#a-replica-as-the-source) are in the journal.

**Cost.** A standby of an idle primary gives no verdict until something commits there. A MySQL table that is the source needs `REPLICATION CLIENT` for `verify` too.

**Test.** `ReplicaSourceTest`, `MysqlReplicaTest`
