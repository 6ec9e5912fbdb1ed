# A misplaced row voided another shard's MISMATCH

**Found by** the fleet scenario `scratch-loses-some`.

**How it showed.** `status` showed a reported MISMATCH as VOID for a second, though no file had changed. Lost scratch had put another shard into a second round, which found a misplaced source row.
`verify --shards` and `offenders --all` could do the same without any fault, and the list then stayed VOID until the next run.

**Cause.** An `extra` row may be the only copy of a misplaced one. The ledger voided every list of the job with such rows, only so that the next round would add the advice to keep them.
It had [stopped doing that to other jobs](other-job-voids-a-mismatch.md) long ago.

**Fix.** The verdict stands, and gains that advice. The leader holds the standing lists against the new values, and its entry has the sentence, or none, for each of them.
A list that was recorded meanwhile is not named there, and so gets a general sentence. Earlier entries lack the field, and still void on replay, since later entries count on those generations.

The void had a second use: it refused a full list that was being fetched with an outdated `_keep`. The number of misplaced values is now among the grounds of that list's advice.

**Options that lost.** Advising every list would say to keep rows that are plainly extra, for as long as the verdict stands. Unpacking the lists in the ledger would make each replay pay for it.

**Cost.** The leader unpacks the lists with extra rows once for each round that finds new values.

**Test.** `ProtectedRowsTest.aMisplacedRowThatIsFoundLaterVoidsNoListAndAdvisesOnlyThatOfItsCopy`, `FullListBesideAuditsTest` and `FencedEntriesTest`. The simulation no longer excuses such a void.
