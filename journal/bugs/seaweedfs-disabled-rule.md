# A disabled rule goes on deleting on SeaweedFS

**Found by** reading its source (a model).

**How it showed.** A file that was written under a rule which was then disabled seemed to last for ever.

**Cause.** SeaweedFS stamps the lifetime on the file, and never takes it back.

**Fix.** A bucket with any rule is refused there. See [the replaced rule](seaweedfs-replaced-rule.md).

**Cost.** A rule that was never enabled refuses too.

**Test.** `SeaweedFsStoreTest.aFileThatWasWrittenUnderARuleIsNeverKnownToLast`.
