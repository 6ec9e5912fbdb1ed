# The advice to keep the copies of misplaced rows named only one tenant

**Found by** a tester (a model), while trying [the fix of the voided lists](misplaced-row-voids-a-list.md). 0.8.0 has it too.

**How it showed.** Source rows of the tenants 4 and 7 lay in other shards' folders, and each was reported with "the archive has an equal copy", which lets the operator drop it. Their own shard listed both copies as `extra`.
Its reason named only tenant 4, and said to keep an extra row "with such a value". An operator who followed both reports lost the row of tenant 7. `offenders --all` was not affected, since its `_keep` is decided for each row.

**Cause.** The sentence named the first value that it found. The ledger adds it only once to a list, so a value that was found later added nothing either.

**Fix.** The sentence still names one value, and covers every other value of its list. Naming all of them lost, because a list can have thousands, and a later value would have needed a new effect of the ledger's entry.

**Cost.** Such a list also says to keep rows that are plainly extra. `offenders --all` tells them apart.

**Test.** `ProtectedRowsTest.theAdviceOnOneMisplacedValueFreesNoCopyOfAnother`.
