# Deleting a source file that the archive links voided the other shards

**Found by** the tester of the deletion gate (a model).

**How it showed.** The archive's files were hard links of the source's. After one shard was deleted, the other's certificate was void.

**Cause.** Removing one name of a file sets its change time, which is part of a local version.

**Fix.** If a listing differs from the verified archive only in the change times of files that share an inode with released ones, those files
are read again. With the same SHA-256, the listing counts as the verified one. The manifest keeps the earlier versions.

**Wrong turns.** Leaving the change time out would miss a write whose modification time was set back.

Under `archive.live` the same is done for each shard's own files, against its own releases. A MISMATCH that cites all files counts such a shard by its verified
digest too, or the ledger would drop it at every listing.

**Cost.** One more read of each such file, and a pass over the changed pages at each later listing.

**Test.** `HardLinksTest`
