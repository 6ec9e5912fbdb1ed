# A disabled rule goes on deleting on SeaweedFS

**Found by** reading its source (a model).

**How it showed.** A file that was written under a rule which was then disabled seemed to last for ever.

**Cause.** SeaweedFS stamps the lifetime on the file, and never takes it back.

**Fix.** A disabled rule counts there as an enabled one. A rule that was replaced still leaves no trace: the file's mark is an internal header, which no answer has.

**Cost.** A rule that was never enabled refuses too.

**Test.** `SeaweedFsStoreTest.aFileThatWasWrittenUnderADisabledRuleStillExpires`. The case of a replaced rule is marked as expected to fail.
