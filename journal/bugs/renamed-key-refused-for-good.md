# A job that compared every column was refused for good

**Found by** the tester of the operator's tools (a model).

**How it showed.** The source had another name for the column in the archive's folders. After a second export, a release and a compaction, next year's job was told that it left that column out.

**Cause.** `ChainRule` sought a folder's column only under its name in the archive's files. And a certificate that a release had replaced kept its old list of archive files, so that the archive was never whole again.

**Fix.** A folder's column is also known by the job's own name. Certified rows go where a later release's rows go, if the manifests show that all their files were still there at that release.

**Wrong turns.** To let any later verdict with more rows stand for them would miss an archive that was moved out and filled anew.

**Cost.** One comparison of manifests for each such shard, once the archive has changed. If the archive was compacted between the certificate and the release, a job that leaves a column out stays refused until it compares it.
No rule can end that. The ledger has only a count and a sum of the certified rows, which show nothing of a larger set. So a compaction leaves the same facts as an archive that was moved out and filled anew with more rows.

**Test.** `ChainRuleTest.aFolderColumnIsKnownByTheJobsOwnName`, `OnlyCopiesTest.certifiedRowsGoWithALaterReleaseThatStillHadTheirFiles`. Its `orWithOneThatHadThemInOtherFiles` is expected to fail.
