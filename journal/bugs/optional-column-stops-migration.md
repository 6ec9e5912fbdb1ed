# A faithful migration was stopped by its own deletions

**Found by** the tester of the clients and connectors (a model).

**How it showed.** An archive's old files lacked an optional column, and lay in uncompared folders. A migration with the same columns released its first shard. Once a printed file was deleted, every later release was refused.

**Cause.** [The rule for folders](chain-guesses-folders-from-pattern.md) had just begun to protect optional columns. The deletion made the earlier archive no longer whole, and the old files looked as if the column had moved into their folders.

**Fix.** In that archive's folder, a column that was optional stops no shard that has one of the files in which the earlier rows were last seen, or that cannot hold those rows. An archive that was partitioned anew has no such file.

**Wrong turns.** To excuse only the known files themselves would still stop a migration after an erasure had rewritten one, or one of an archive that several jobs have filled. So a partial rewrite in place is missed, which is a known issue.

**Cost.** Such a check lists the earlier archive, and reads its manifest for each shard. It is refused if that manifest is lost.

**Test.** `PartitionedAnewTest.aFaithfulMigrationOfFilesThatLackAnOptionalColumnGoesOnAfterItsFirstDeletion`, beside `andIfAnOptionalOneMovedWithinTheArchivesOwnFolder`
