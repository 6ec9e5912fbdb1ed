# A half-deleted shard was told to finish the deletion although the archive had lost rows

**Found by** the tester of the deletion gate (a model).

**How it showed.** With a late source file, `verify` said "finish the deletion", and nothing of the archive's 3 rows against 6 released.

**Cause.** The advice was given whatever the archive held.

**Fix.** The advice is now to delete no more until an audit has passed, and to export into a new folder, since an export in place would overwrite the same last copies. If the archive's count shows a loss, the reason begins with it.

**Wrong turns.** Replacing the whole reason by the loss hid why the source was refused.

**Cost.** None.

**Test.** `SafeAdviceTest.aHalfDeletedShardIsNeverToldToGoOnWithoutARelease`, `ReleasedRowsGuardTest`. Two assertions of `ReleasedShardTest` asked for the old advice, and now ask for the new.
