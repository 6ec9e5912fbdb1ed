# A renamed archive of hard links was taken for released files

**Found by** a later tester of the deletion gate (a model).

**How it showed.** After one shard was released and deleted, the archive's folder was renamed. Every other shard got `released-file-in-archive`.

**Cause.** Once its source's name was gone, a link had the released file's inode and a single name.

**Fix.** A file that was in the archive at that very release counts as cleared only under the cleared path.

**Cost.** None.

**Test.** `HardLinksTest.theArchiveMayBeRenamedAfterwards`
