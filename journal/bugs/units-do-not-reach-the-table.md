# The source's units did not reach its table

**Found by** a tester (a model).

**How it showed.** A `bigint` of milliseconds verified as a timestamp in the export, but no release could read the table.

**Cause.** Only the Parquet reader knew units.

**Fix.** Both readers share `UnitValues`. `nulls` now also applies to binary and `jsonb` columns, as it does in their exports.

**Cost.** None.

**Test.** `DatabaseContract#theSourcesUnitsAndNullsReachItsTable`
