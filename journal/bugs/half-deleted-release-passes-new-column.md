# A half-deleted release passed a column that the archive lacked

**Found by** a model, as a tester of recoveries and upgrades, with `half_deleted_release_passes_new_column`.

**How it showed.** 0.7.0 released a source with an unnamed pandas index, and one file was deleted. The job then gained the index as an optional column. It was VERIFIED, and `release` printed the only copies of the index.

**Cause.** A later column counts as absent from the released files. With a file gone no digest tests that, and only the names of folders were searched.

**Fix.** A worker also reads the footers of the remaining files, if the job has gained a column.

**Test.** `FormerStoriesTest.aHalfDeletedReleasePassesNoColumnThatItsReaderHadNotSeen`. `FoldersOfReleasedFilesTest` has the sound case.
