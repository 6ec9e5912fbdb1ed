# A source's folder `name=NULL` was read as text

**Found by** the tester of the clients (a model).

**How it showed.** DuckDB 1.4 files NULL under `region=NULL/`. An archive in which a backfill had turned those into the text `NULL` was VERIFIED and released.

**Cause.** Only the archive's folders were checked for that name.

**Fix.** Such a folder supplies no value, so a file that lacks the column is refused. A file that holds the column may have NULL or that text in each row.

**Cost.** Such folders must be renamed before the export is verified.

**Test.** `SourceFolderColumnsTest.aFolderThatEnginesReadInTwoWaysGivesNoValue`.
