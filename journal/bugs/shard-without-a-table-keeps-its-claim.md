# A shard that named no table any more kept another shard from it

**Found by** a tester (a model). No release had it.

**How it showed.** Shard 0 named the table of shard 1 by mistake, and was read once. The job was mended so that shard 0 had only an export. Shard 1 was then refused for good, since the two "lead to one table".

**Cause.** The record of a shard's table outlived an edit unless the shard got another address. A shard without any is never read again, so nothing replaced it.

**Fix.** Such a record counts only under the revision of the job in which it was made.

**Test.** `OriginTablesTest.aShardThatNoLongerNamesATableLeavesItToAnother`.
