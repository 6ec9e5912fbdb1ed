# A file on SeaweedFS kept a lifetime that no rule showed

**Found by** a tester of plain files and stores (a model).

**How it showed.** A file was renamed into the archive from a prefix that expired after a day, and kept that day. The gate passed under `visible-expiry`. It also passed a bucket whose harmful rule had been replaced, which 0.6.0 refused.

**Cause.** The gate went by today's rules and the file's present path, while SeaweedFS stamps a lifetime on the file for good.

**Fix.** A SeaweedFS bucket that has or had any rule is refused again. See [evidence against an assumption](../evidence-against-assumptions.md).

**Cost.** An archive on SeaweedFS needs a bucket without lifecycle rules, even harmless ones.

**Test.** `SeaweedFsStoreTest.aHarmlessRuleHidesNoneThatItHasReplaced`, and `RetentionTest.anyRulePastOrPresentLeavesTheLifetimeUnknownOnSeaweedFs`.
