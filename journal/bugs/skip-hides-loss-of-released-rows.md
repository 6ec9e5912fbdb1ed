# `skip` hid that every released row was gone

**Found by** the tester of the deletion gate (a model).

**How it showed.** The shard was VERIFIED, and its audit passed.

**Cause.** The old manifest's files were classified under today's job, which passed over them all. So none of them was missed.

**Fix.** An entry that has a checksum always counts.

**Cost.** None.

**Test.** `EditedExportTest#aSkipDoesNotHideThatReleasedRowsAreGone`
