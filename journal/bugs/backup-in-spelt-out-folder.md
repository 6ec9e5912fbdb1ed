# A backup in a sibling folder became the archive without `--moved`

**Found by** a tester (a model).

**How it showed.** A job's archive was `history/ws={ws}/copy=live/`. One `verify` with `copy=backup` moved its homes, and later audits passed a loss.

**Cause.** The guard returned at once if the top folders were equal.

**Fix.** An edit is a move unless the new pattern leads to all folders of the old one. A worker then looks for one file that the new pattern leaves out, and the history shows `MOVED`.

**Options that lost.** I first left `skip` out, since I took it that no skipped file may hold rows. [One with a hidden name may](backup-behind-skip.md).

**Cost.** Such an edit also needs `--moved` if the old folders are empty and a third copy lies beside them.

**Test.** `ArchiveMoveTest.soIsABackupBesideTheArchivesOwnFolders` and `toSkipStrayFilesIsNoMove`.
