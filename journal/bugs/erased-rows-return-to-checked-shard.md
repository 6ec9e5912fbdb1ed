# Erased rows came back into a checked shard unnoticed

**Found by** a tester of erasures (a model).

**How it showed.** The source was deleted on a `check`. An erased tenant came back from a backup, and the audit passed.

**Cause.** Only released shards were tested for superseded digests.

**Fix.** Any shard fails whose last obligation is proved by an outdated digest.
In such a shard, unchanged files prove no remainder, since they may be those from before its erasure.

**Cost.** One more read, by keys, if such a shard has gained rows. Without its key index, a part of the erased rows still looks like late ones.

**Test.** `OutdatedRowsTest.erasedRowsThatReturnToACheckedShardFailUntilTheyGoOrAreAccepted`.
