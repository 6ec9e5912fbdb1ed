# `explain` counted a row outside the range among the copies of a key

**Found by** a tester (a model), by reading the code.

**How it showed.** Under a range, an archive file held a key twice inside the range and once outside. `explain` listed three copies alike, although the third may be the only copy of a row that another job has released. If that row did not fit the types of the job, `explain` failed.

**Cause.** `KeyRows` chose rows by their key alone.

**Fix.** It applies the range too. A row outside is not compared, and is named as one to keep.

**Cost.** None.

**Test.** `ExplainAdviceTest#aCopyOutsideTheRangeIsToBeKeptAndIsNotCompared`.
