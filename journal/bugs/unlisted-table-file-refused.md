# A sound table was refused because a listing lacked one file

**Found by** a tester of tables (a model).

**How it showed.** MinIO lists nothing below `data/` while an object `data` exists. A table with its files there was `table-damaged`, although engines ask for each file by its name.

**Cause.** Only listings gave a file's version.

**Fix.** A file that the metadata names and the listing lacks gets one HEAD. Its version then has the time in whole seconds, so the verdict is void once the listing shows the file again.

**Cost.** One request for each such file in each listing of the table, one after another. A table whose files are all listed pays nothing.

**Test.** `TableFolderTest.aFileThatOnlyTheListingLacksIsFound`, on MinIO
