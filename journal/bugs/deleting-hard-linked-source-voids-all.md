# Deleting a source file that the archive links voids the other shards (open)

**Found by** the tester of the deletion gate (a model).

**How it showed.** The archive's files were hard links of the source's. After one shard was deleted, the other's certificate was void.

**Cause.** Removing one name of a file sets its change time, which is part of a local version.

**Why it is open.** No fix was tried. Versions are stored in manifests, which certificates sign, so a file that is read again and found equal
still gives another manifest. Leaving the change time out would miss a write whose modification time was set back. It fails safe:
`verify` passes the shards again.

**Test.** `HardLinksTest`, which is expected to fail.
