# `erase` crashed on a date of minus infinity

**Found by** a tester of erasures (a model).

**How it showed.** A sound file from DuckDB was refused as `file-stops-workers`.

**Cause.** The test of a row group's least value read eight bytes of an encoding that has one.

**Fix.** An infinite least value rules no row out.

**Cost.** Such a row group is always read.

**Test.** `ErasureJobsTest.anInfiniteDateIsSelectedLikeAnyOther`.
