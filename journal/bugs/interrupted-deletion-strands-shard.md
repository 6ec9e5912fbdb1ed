# An interrupted guarded deletion stopped all further releases

**Found by** a model, as the tester of a fix (`interrupted_deletion_strands_shard`).

**How it showed.** The recipe for disks was interrupted, and no later release of that shard passed.

**Cause.** [Its first version](overwritten-file-deleted-by-name.md) renamed each file before hashing it, and so could leave a changed file in the source.

**Fix.** The recipe hashes a file in its place, just before it removes it.

**Test.** `GuardedDeletionTest`
