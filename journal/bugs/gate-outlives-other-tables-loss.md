# A gate released a last copy after an audit had reported the loss

**Found by** the tester of the record (a model).

**How it showed.** A job's source was a copy of another job's released archive, with one column uncompared. Its release proved the rows at their home, and then waited for a slow listing. Meanwhile the home lost a file, and its audit failed. The release was recorded all the same.

**Cause.** Before it records, the gate tests the obligations that are new or have moved. Bad news about one that it had tested counted for nothing.

**Fix.** The gate looks for news last of all, and tests an obligation anew if there is any. My first fix knew only two kinds: the obligation had become unproved, or its job was in doubt. A second tester got past it with an absent folder, an empty file, a second failed audit, and a void. Now each failed audit, each new kind of warning, a changed lifetime and a void count too.

- The number of doubts does not count: with a waiver, the gate's own read of the bad file would raise it for ever.
- A void counts only for a gate's first three repeats. Compaction voids verdicts all day, and refusing after the third would starve every gate among a hundred live tables. So a fourth void in one gate is treated like a loss that nobody has seen, which is possible between any proof and the deletion.
- The fence does not cover this, since an audit whose entry is still on its way has told nobody yet.

**Cost.** See [its sibling](gate-misses-withdrawal.md).

**Test.** `DisguisedArchiveTest.aLossThatIsReportedStopsAGateThatHasProvedTheRowsAlready`.
