# An archive under a replaced rule was released on SeaweedFS

**Found by** reading its source (a model).

**How it showed.** Files were written under a rule of one day. The rule was then moved to another prefix, or lengthened to 2,555 days, which is what an operator does
when the gate refuses. The gate passed. After the move the server's record of the file still had one day, and in both cases so had the volume with its bytes. No deletion was watched.

**Cause.** The gate believed the bucket's present rules, but SeaweedFS keeps every earlier one on the files that it covered.

**Fix.** On SeaweedFS, only a bucket that has never had a rule passes. It alone answers 404.

**Wrong turns.** No answer shows a file's lifetime: its mark is an internal header, and a HEAD has the same headers with and without one. Believing at least a rule that
covers the file fails on the lengthened rule.

**Cost.** A sound archive on SeaweedFS is not released from a bucket with any lifecycle rule, even one for another prefix, since that looks just like a rule that was moved.
It must be copied to a bucket of its own. Verdicts and audits are not affected. Behind a proxy that drops [all of the server's headers](proxied-seaweedfs.md), the present rules are still believed.

**Test.** `SeaweedFsStoreTest.aFileThatWasWrittenUnderARuleIsNeverKnownToLast`, and `RetentionTest.seaweedFsBehindAProxyIsKnownByItsFilesHeaders`.
