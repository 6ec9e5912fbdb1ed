# An unnamed pandas index was deleted with its source

**Found by** a reader of the journal (a model).

**How it showed.** A frame whose unnamed index held the ids 100 to 199 was VERIFIED against an archive without them. With one gap in the ids, pandas stores a column, and the job was refused.

**Cause.** Every unnamed range counted as the rows' numbering, to spare exports in slices a refusal.

**Fix.** An unnamed range is the column `__index_level_0__`, as it is when pandas stores it, so the job must compare it or give it up. One that counts from 0 in steps of 1 is a column only if the job lists it, since every frame has that one.

**Cost.** An export in slices needs `uncompared: [__index_level_0__]` under `source`.

**Test.** `SecondSchemaTest.anIndexWithoutANameIsAColumnUnlessItCountsTheRows`
