# A marker's name hid source rows

**Found by** a tester of plain files and stores (a model).

**How it showed.** A source Parquet file that was named `_SUCCESS` was passed over, and its shard was VERIFIED without its row.

**Cause.** Markers were known by their names alone.

**Fix.** A source's marker that is not empty is tested for Parquet rows, like a file that `skip` names.

**Cost.** Four reads of a few bytes for each such marker, once.

**Test.** `LeftOutTest.aMarkersNameHidesNoSourceRow`.
