# Delta partition values passed although no engine could parse them

**Found by** a tester of the fixes (a model) for a negative decimal, and by the developer of the tables (a model) for the rest.

**How it showed.** We wrote 37 logs by hand, each with another value in a partition column, and had Spark and both readers of delta-rs scan and filter them. delta-rs could not even read the other columns if the value was `abc` for a long, `300` for a byte, `1.5` for two decimal places, `1` for a boolean, or a bare day for a timestamp.
Spark failed on an empty text for a long, and its filter missed a NULL in a `NOT NULL` partition.

**Cause.** The values of an uncompared partition were never parsed. Those of a compared one were parsed by our own rules, which take more spellings than delta-rs does.

**Fix.** `PartitionSpelling` lists the spellings that both engines parse, and every partition column is held to it. An uncompared partition may still be an empty text, or an instant without a zone, as delta-rs writes it. The engines then differ about that value, but each finds the rows by the value that it shows.
For the same reason the data file need not agree with the log about such a column: both engines ignored what the file stored.

**The first cure failed.** After Spark had rewritten the file, the table passed and delta-rs still failed, since it parses the values of removed files too. Plain use can get there: `REPLACE TABLE` turned a partition of text into one of integers, and delta-rs could not open the result.
So the values of the files that were removed since the last checkpoint are checked as well. Each of these tables passed, and opened, after Spark's next checkpoint.

**Two needless refusals.** A tester of the fix (a model) made two more tables with Spark. `CONVERT TO DELTA` had kept a folder's `2024-1-5`, which both engines read, and which now passes. A date that was widened to a timestamp had left a bare day, for which Spark was blamed too. That now counts only against delta-rs.

**A gap.** The form that admits `2024-1-5` at first took `2024-01-005` too, on which both engines fail, and a bare day of any year for a timestamp. A model found both as its tester, in logs that it had edited. Both are refused now. A widened `2024-1-5` was held against Spark too, and now shares the form of dates.

**What remains.** A file that only the checkpoint adds is missed if its removal leaves out the optional partition values. Spark's removals had them. delta-rs's reader for pyarrow also failed on a table that stores a day of the year 10000 in a plain column, which Python cannot hold. That is not refused.

**Tests.** `DeltaReadingsTest.anUncomparedPartitionMustBeReadable`, and the two tests after it.
