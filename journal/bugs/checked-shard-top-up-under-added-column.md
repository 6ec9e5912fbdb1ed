# A checked shard could not be topped up under an added column

**Found by** the random operator (a model wrote its oracle).

**How it showed.** A shard had only a check, its source was deleted, and its job gained a column with a default. Each top-up was then a MISMATCH.

**Cause.** A base was found only by subtracting digests, and the check was hashed under other columns.

**Fix.** `BaseSearch` reads the rows without the later keys as the record was hashed.

**Cost.** Two more reads of the archive for such a top-up.

**Test.** `OutdatedRowsTest.aCheckedShardIsToppedUpUnderAnAddedColumn`.
