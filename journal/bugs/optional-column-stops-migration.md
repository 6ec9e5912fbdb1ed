# A faithful migration was stopped by its own deletions

**Found by** the tester of the clients and connectors (a model).

**How it showed.** An archive's old files lacked an optional column, and lay in uncompared folders. A migration with the same columns released its first shard. Once a printed file was deleted, every later release was refused.

**Cause.** [The rule for folders](chain-guesses-folders-from-pattern.md) had just begun to protect optional columns. The deletion made the earlier archive no longer whole, and the old files looked as if the column had moved into their folders.

**Fix.** In that archive's folder, a column that was optional stops no shard that cannot hold the earlier rows. Nor does it stop a file that lies in no more unread folders than one of the shard's files in which those rows
were last seen. To move a column into folders adds a level of them.

**Wrong turns.** To excuse only the known files themselves would still stop a migration after an erasure had rewritten one, or one of an archive that several jobs have filled. To excuse a whole shard for one
known file let a partial rewrite in place lose the column, as the tester of the gate (a model) showed. One that adds no level of folders is still missed, which is a known issue.

**Cost.** Such a check lists the earlier archive, and reads its manifest for each shard. It is refused if that manifest is lost. Only the first few known files are looked at, so an archive
with files at several depths may need [the operator's word](similar-table-blocked-for-good.md).

**Test.** `PartitionedAnewTest.aFaithfulMigrationOfFilesThatLackAnOptionalColumnGoesOnAfterItsFirstDeletion`, beside `andIfAnOptionalOneMovedWithinTheArchivesOwnFolder` and `anOptionalColumnIsKeptBesideAFileThatWasLeftAlone`
