# A NULL in a required field passed

**Found by** a tester of 0.7.0's tables (a model).

**How it showed.** An imported file held 5, NULL, 7, NULL in a `NOT NULL` column. It passed, and Spark read 5, 5, 7, 5.

**Cause.** Both formats' schemas dropped whether a field is required.

**Fix.** `DeclaredCheck` holds every live value to that, at any depth and in both formats.

**Cost.** A nested column with a required part is encoded value by value.

**Test.** `IcebergTrapsTest.aRequiredFieldHoldsNoNull` and `DeltaReadingsTest.soIsOneAtAnyDepth`.
