# Two named jobs still selected different rows by a folder's name

**Found by** a tester (a model), who followed the advice of [the first fix](erasure-takes-a-field-for-a-folder.md).

**How it showed.** One job took `a` from a folder, and another on the same files had a field of that name. `erase` asked about the second job, and suggested `--jobs` with both.
With that option it freed other rows in the second job, whose audit **passed after the loss of a row that nobody had selected**, and failed once the selected rows had gone.

**Cause.** The places of the columns were compared only for jobs that would join by themselves.

**Fix.** `erase` refuses two named jobs that may share files and take a selected column from different places. Each runs its own erasure, in its own names.

**Cost.** Jobs whose folders overlap but whose files do not, and which place the column differently, also need an erasure each.

**Test.** `CsvJobsTest.jobsWithDifferentColumnsUnderOneNameEraseOneByOne`.
