# Of two bundles with one name, one was lost

**Found by** the tester of the operator's tools (a model).

**How it showed.** Both commands exited with 0.

**Cause.** The test for an existing file came long before the rename.

**Fix.** The name is created exclusively just before the rename. A hard link would do it in one step, but not every file system has them.

**Cost.** A crash between the two steps leaves an empty file.

**Test.** `BackupTest.aBundleLeavesAFileThatAppearedWhileItWasMade`.
