# A type's three statements could disagree

**Found by** the tester of Parquet and values (a model).

**How it showed.** For a VERIFIED 12.34, DuckDB read 1234 from one file and Polars 1234.00 from another.

**Cause.** Only the logical type was read. DuckDB believes the deprecated annotation, and Polars `ARROW:schema`.

**Fix.** `SchemaCheck` compares all three, once for each schema. Requiring equal names for the key and the value of a map was tried and dropped, since pyarrow renames them in sound files.

**Test.** `MisleadingArchiveTest.oldAndNewAnnotationsAgree` and `arrowsSchemaAgreesWithTheFiles`.
