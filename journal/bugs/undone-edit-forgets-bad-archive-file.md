# Undoing an edit ended a doubt without a read

**Found by** the tester of the deletion gate (a model).

**How it showed.** `verify` passed and `release` printed, though the archive file was no Parquet.

**Cause.** The scan from before the edit was kept, and became current again.

**Fix.** A finding makes its own job forget the outdated scans of those files. It is committed even if the job has been edited since the worker met the file.

**Cost.** After a mistaken edit that refuses archive files, undoing it reads their chunks again.

**Test.** `FileFindingsTest.aFindingOutlastsTheUndoingOfAnEdit`.
