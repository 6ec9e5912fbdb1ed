# A NaN bound hid the other

**Found by** the tester of Parquet and values (a model).

**How it showed.** pyarrow and Polars missed a row of a VERIFIED file with a NaN minimum and a wrong maximum.

**Cause.** Both bounds were dropped if either was NaN.

**Fix.** Only the bound that is NaN counts as absent.

**Test.** `MisleadingArchiveTest.aBoundCountsThoughTheOtherIsNaN`.
