# A backup became the archive when its job skipped the real one

**Found by** a tester (a model), in attacking [the fix for sibling folders](backup-in-spelt-out-folder.md).

**How it showed.** The archive was `lake/_history/`. One `verify` with `path: lake/` and `skip: ['_*']` made `lake/backup/` the archive without `--moved`, and later audits passed a loss.

**Cause.** The guard took a home below the new top folder for kept. An archive may skip rows under a hidden name.

**Fix.** A new job that skips a name in the home's pattern leaves that home, so any file there asks for `--moved`.

**Options that lost.** To count every newly skipped file would ask for `--moved` whenever an operator skips stray files.

**Cost.** If the top folder stays the same, the history shows no `MOVED` for such an edit.

**Test.** `ArchiveMoveTest.soIsABackupWhoseJobSkipsTheArchive` and `toSkipStrayFilesIsNoMove`.
