# An export without rows was refused after a release

**Found by** a tester (a model), in [a trial of top-ups](../late-fixes-tried-again.md). 0.8.0 has it too.

**How it showed.** A daily export wrote an empty file for a shard without late rows. The shard was refused as `released-rows-at-risk` until the file was moved away.

**Cause.** A top-up needed a later row, or a row of another range.

**Fix.** New files without rows are a top-up too, if it is known that no released file has other content. The archive must still hold exactly the owed rows, and `source.rows` must agree.
The comparison with the released manifest used to stop at the first removed file. It now goes on while an overwrite is possible.

**What remains.** An empty file in the place of a released one is still refused, since a failed export looks the same. So is any empty export while released files are gone and their manifest is lost. Database sources are unchanged.

**Option that lost.** Taking every export without rows for a top-up is simpler, but nobody would hear of an emptied released file.

**Tests.** `TopUpTest.anExportWithoutRowsIsATopUpDayAfterDay`, `anExportWithoutRowsPassesNoLostOrLateRow` and `anEmptiedReleasedFileIsNoExportWithoutRows`.
