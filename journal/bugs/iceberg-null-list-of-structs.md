# pyiceberg read a NULL list of structs as empty

**Found by** a model, as a tester of tables, with the script `iceberg_null_list_of_structs`.

**How it showed.** The table was released. pyiceberg's compaction then stored `[]` for NULL, and the audit failed.

**Cause.** pyiceberg rebuilds a list or map of structs without its NULLs. Our trials had no struct inside a list.

**Fix.** The definition levels show such a NULL, and the file is refused unless pyiceberg is ruled out. Looking at the values instead would have refused a file that merely lacks the column.

**Test.** `IcebergTrapsTest.aListOrMapOfStructsMayBeEmptyOrAbsentButNotNull`
