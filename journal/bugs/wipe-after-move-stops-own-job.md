# A wipe after a rename stopped the job's next release

**Found by** the second tester of the deletion gate (a model).

**How it showed.** After a release, a rename of the archive and a wipe of the work store, the next shard was refused. 0.5.0 allowed it.

**Cause.** Without the manifest, any older file under another path may be a released one, and that doubt stopped every shard.

**Fix.** A shard's released files hold only its own rows, so they cannot stand in for another shard's. The doubt no longer stops the same job's other shards, while rows keep their shards.

**Wrong turns.** To count any archive as its own at which the job has been VERIFIED since would count the released files themselves, which have the released digest too.

**Cost.** None. Another job of the same columns is still stopped until the manifest is restored.

**Test.** `OnlyCopiesTest.aJobWhoseArchiveWasRenamedGoesOnAfterAWipe`
