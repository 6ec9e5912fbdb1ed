# An erasure took another job's field for the value of a folder

**Found by** a tester (a model), while trying [the fix for headerless CSV](erasure-selects-another-field-of-headerless-csv.md).

**How it showed.** Two jobs shared an archive of headerless CSV. One took `ws` from the folder's name. The other called that value `tenant`, and had a field that it called `ws`.
An erasure of one `ws` by the first job freed other rows in the second, whose audit then **passed after the loss of a row that nobody had selected**, and failed once the selected rows had gone. The first job's audit was right.
Files with named columns allow the same, if the second job gives a stored column the folder's name under `names`.

**Cause.** That fix translates fields by their places. But a folder stores no name either, and a column that only the path supplies still went by its name.

**Fix.** `ColumnPlace` says where a job finds a column: in which placeholders, and under which stored names or fields. If two jobs' places need not agree, the second job does not join the erasure by itself, and `erase` asks about it with `jobs-needed`.

**Option that lost.** Translating placeholders by their places would save that question, but a stored selector would have had to carry its job's path.

**Test.** `CsvJobsTest.anErasureAsksAboutAJobThatHasAnotherColumnUnderAFoldersName`.
