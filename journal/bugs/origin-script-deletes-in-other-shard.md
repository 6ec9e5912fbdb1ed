# A script deleted equal rows in another shard's database

**Found by** a tester (a model).

**How it showed.** Under `rule: origin`, the script of shard 0 was run against the unarchived database of shard 1 by mistake. A slice there had equal values, and was deleted.

**Cause.** A script named neither its database nor its server, and a row's origin is no part of its checksum.

**Fix.** Every block of every script requires the database's name and the system identifier that the release read (`ScriptTarget`). Under `origin` it also requires the server's start and the table's OID, since shards that were split from one backup share everything else. A repeated release of a dropped table keeps its script, or gives one that does nothing.

**Options that lost.** The name, the identifier and the OID alone pass on a clone. The timeline does not tell two promoted clones apart. A standby does not show an ordinary user which of several clones it follows, so under `origin` it licenses no script. A subscriber does not show its publisher, so under other rules its script stays unbound. There the rows themselves say which shard they belong to.

**Cost.** Under `origin`, a release with `--sql` must read the primary, and must be repeated after a restart. Under any rule, it must be repeated after a dump and restore or `pg_upgrade`.

**Test.** `GuardScriptTest.neitherScriptRunsInAnotherDatabaseWithEqualRows` and `OriginServersTest`.
