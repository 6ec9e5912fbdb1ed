# `restore` took a damaged bundle in silence

**Found by** the tester of the operator's tools (a model).

**How it showed.** One flipped bit lost a manifest, with exit 0.

**Cause.** Nodes were uploaded without being held to their names, and the JDK's ZIP file system checks no CRC.

**Fix.** Each node is held to its name. The releases are restored in any case, since this may be their only copy, and the command then exits with 2
and asks for another.

**Cost.** None.

**Test.** `BackupTest.aDamagedBundleGivesItsReleasesAndAsksForAnotherCopy`.
