# A new certificate was saved beside an older one's receipt

**Found by** the review of the design (a model).

**How it showed.** A released shard's new certificate was saved into the folder of its release. It replaced the receipt's own certificate, and
`inspect-evidence` failed.

**Cause and fix.** Those of [an export that overwrote a release](export-overwrites-forgotten-release.md).

**Test.** `BackupTest.aNewCertificateIsNotSavedBesideAnOlderOnesReceipt`.
