# A table that was once seen empty cannot be topped up beside a deleted row

**Found** earlier, without a record of by whom, and reproduced by a developer (a model).

**How it showed.** A release's script had run, and `verify` and `audit` had seen the table empty. Late rows were released, the application deleted one of them, and another arrived. The shard was REFUSED, although the archive was sound.

**Cause.** The search picks the owed rows by the keys of [all the table's releases](compaction-strands-verified-table-top-up.md). Scratch has given up those of the first, and a pick with any lost keys finds nothing.

**Fix.** None. **The bug is open.** The last release's keys alone would find the rows. But the ledger does not record that the table was empty in between, so an earlier release's erased row could still be there, and its return to the archive would pass as a late row.
Keeping all keys for ever would cost scratch for every row that was ever released. A sound fix records with each release whether it found the table without earlier rows.

**Test.** `ChangedTableTest#aTableThatWasEmptyIsToppedUpBesideADeletedRow`, which is expected to fail.

**Fixed later.** Erasures now have lists, which recognise a returned row without any release's keys. So the search also tries the keys of the last four releases, then of the last three, and so on (`TableKeys.ofLastReleases`).
It does not in a shard that has lost rows without a list. That case is still refused, and so is a table that has kept rows of more than four releases since it was empty. The test now passes.
