# `explain` called copies equal after reading some of them

**Found by** the tester of the comparison (a model).

**How it showed.** With a key in nine files, or 17 times in one, `explain` said that all copies were equal although the last differed. The manual then said to drop all but one.

**Cause.** `RowCopy` stopped at 16 copies a file, and a verdict names eight files a side without saying that there are more.

**Fix.** Every copy in a file is compared, and only the printing is limited. The join records in `allFiles` whether the lists are whole. Without that flag, as on an earlier version's list, `explain` speaks only for the files that it read. It also no longer speaks for uncompared columns.

**Wrong turns.** Taking a list of fewer than eight files for whole would be wrong, since a file that two runs name takes two places.

**Cost.** Offenders have one more optional field.

**Test.** `SafeAdviceTest`.
