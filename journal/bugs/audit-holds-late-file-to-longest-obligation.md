# An audit refuses a late file that expires with its own obligation (open)

**Found by** a developer (a model), by reading.

**How it showed.** A top-up is owed for less time than its base, and its file expires on that day. The audit says `archive-expires`.

**Cause.** The store is asked for the first expiry in a shard, and that is held against the shard's longest obligation.

**Fix.** None was tried. It needs a proof of the base by its own files, which a compaction ends.

**Test.** `DeletableFilesTest.aLateFileMayExpireWithItsOwnObligation` is expected to fail.
