# `release` printed a table's live file

**Found by** a tester of 0.7.0's tables (a model).

**How it showed.** The source was the `write.data.path` of a table that pyiceberg had written. Its only data file was printed for deletion.

**Cause.** Iceberg's files were known by a key in the footer, which pyiceberg does not write.

**Fix.** A file of plain folders with pyiceberg's form of name is refused as `table-format`.

**Cost.** A copy of such a file must be renamed.

**Test.** `TableStoriesTest.aDataFileOfPyicebergIsNoPlainSource`.
