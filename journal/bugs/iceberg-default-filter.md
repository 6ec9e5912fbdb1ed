# pyiceberg's filters missed rows with a default

**Found by** a model, as a tester of tables, with the script `iceberg_default_filter`.

**How it showed.** A filter missed rows that had a date, or a struct's field, only by its initial default.

**Cause.** pyiceberg evaluates the filter on the default alone. Of nine types that we tried, it miscompares dates, both timestamps and 32-bit floats. It also ignores that the field's struct may be NULL.

**Fix.** A file is refused if it leaves a column of those types, or a time, to its default, or a field whose struct is NULL in some row.

**A gap.** An uncompared column without statistics was not looked at, as another tester (a model) showed with `iceberg_uncompared_default`. It now is.

**Two more gaps.** An uncompared field inside a struct was still left out, and so was a whole struct that the file lacks, compared or not. Spark reads that struct as NULL, and pyiceberg's `IS NULL` on its field found none of two rows.
A struct that holds a default is now marked, and all of it is read, since only the fields that a file has can show where it is NULL. Three such tables of Spark's were refused, and passed after `INSERT OVERWRITE`. A default inside a list still passes, since no filter reaches it.

**Test.** `IcebergTrapsTest.someDefaultsMisleadFilters`, and the three tests after it
