# A later year's schema stopped a released year's audits

**Found by** a trial as a new user would make it (a model).

**How it showed.** After a column was widened in rows of 2026, the audit of 2024 was REFUSED for good, since a released job's types cannot be edited.

**Cause.** Every row was converted before the range was applied.

**Fix.** In an archive, a flat column's value outside the range is no fault. A file that fails by its columns or values is read again by `RangeProbe`, for its range column and key alone, and is excused if no row lies inside. That costs a second pass over those columns of such files. In a file with rows on both sides, a struct, list or map that does not fit is walked to its end and stands as NULL, and its fault is raised only if the row is compared. A struct's unlisted field is such a fault wherever it is not NULL. Those columns are read one value at a time, which is slower.

**Test.** `LaterRowsTest`.
