# A gate released a last copy after an audit had reported the loss

**Found by** the tester of the record (a model).

**How it showed.** A job's source was a copy of another job's released archive, with one column uncompared. Its release proved the rows at their home, and then waited for a slow listing. Meanwhile the home lost a file, and its audit failed. The release was recorded all the same.

**Cause.** Before it records, the gate tests the obligations that are new or have moved. Bad news about one that it had tested counted for nothing.

**Fix.** The gate also tests an obligation anew once it has become unproved, or its job's archive is in doubt, and looks for such news last of all. I did not key this by the number of doubts: with a waiver, the gate's own read of the bad file would raise it for ever. Nor does the fence cover it, since an audit whose entry is still on its way has told nobody yet. A loss that nobody has seen remains possible between any proof and the deletion.

**Cost.** See [its sibling](gate-misses-withdrawal.md).

**Test.** `DisguisedArchiveTest.aLossThatAnAuditReportsStopsAGateThatHasProvedTheRowsAlready`.
