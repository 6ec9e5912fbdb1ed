# An audit passed over a checked source that had been replaced

**Found by** a later tester of the operator's tools (a model).

**How it showed.** A shard passed `check` and was deleted. The next export had as many files, the archive lost the shard, and `audit` exited with 0. A key that the export used again was `altered`, without the advice to keep it.

**Cause.** The audit compared only the counts of files.

**Fix.** `PermitRule` compares the listing with those that were certified. Any change makes the shard `unaccounted` until it is VERIFIED again, and adds that advice.

**Cost.** A late file in a certified source that is not released also fails an audit of all shards, until `verify`. A source that was only VERIFIED is still judged by its count.

**Test.** `AuditResultTest.aCheckedSourceThatGaveWayToAsManyFilesIsUnaccounted`
