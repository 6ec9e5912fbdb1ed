# An optional column in a half-deleted release's folders passed for NULL

**Found by** the third tester of the deletion gate (a model).

**How it showed.** 0.5.0 had ignored folders `region=us/`, read the optional column as NULL, and released. With one file deleted, the shard was VERIFIED after the upgrade, and the other file was printed.

**Cause.** Only columns that were added after the release were looked for in the remaining files' folders.

**Fix.** A release records whether today's reader has read all its files together. If none has, optional columns are looked for too.

**Cost.** Such a half-deleted release is refused even if its files hold the column as well as their folders, until the files that could be printed are gone. A release has one more field, in the ledger and in bundles.

**Test.** `RereadingTest`, and `FoldersOfReleasedFilesTest` for the sound case.
