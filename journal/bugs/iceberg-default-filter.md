# pyiceberg's filters missed rows with a default

**Found by** a model, as a tester of tables, with the script `iceberg_default_filter`.

**How it showed.** A filter missed rows that had a date, or a struct's field, only by its initial default.

**Cause.** pyiceberg evaluates the filter on the default alone. Of nine types that we tried, it miscompares dates, both timestamps and 32-bit floats. It also ignores that the field's struct may be NULL.

**Fix.** A file is refused if it leaves a column of those types, or a time, to its default, or a field whose struct is NULL in some row.

**A gap.** An uncompared column without statistics was not looked at, as another tester (a model) showed with `iceberg_uncompared_default`. It now is. The default of an uncompared field inside a struct still is not.

**Test.** `IcebergTrapsTest.someDefaultsMisleadFilters` and `soDoesThatOfAnUncomparedDate`. `andThatOfAnUncomparedField` is expected to fail.
