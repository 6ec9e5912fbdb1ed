# A lost manifest counted as proof that an archive had no twin of a released file

**Found by** a tester of 0.7.0 (a model).

**How it showed.** One job released an export. After a wipe of the work store, a second job released that job's archive into the export under another bucket name. The two lists named every copy. An audit passed a gateway to the released source in the same way.

**Cause.** Both searches for twins of covered files took a lost manifest for an empty result.

**Fix.** One search serves both, and refuses if it lacks a manifest that it needs. See [lost evidence](../lost-evidence.md).

**Cost.** After a wipe, a job on stores that may alias each other can be refused until the other job has been verified or restored, or `separate-copy` is assumed.

**Test.** `ServedFolderTest.norIsItOnceTheWorkStoreIsWiped`, `aWipeLetsNoAuditPassAGatewayToTheReleasedSource` and `aRewrittenArchivePassesAfterAWipeOnceTheReleasedFilesAreKnownAgain`.
