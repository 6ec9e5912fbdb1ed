# Another job's verdict voided a MISMATCH

**Found by** checks of the whole product (a model).

**How it showed.** A list with an `extra` key turned VOID though no file had changed.

**Cause.** The ledger voided it only so that the next run would add the advice to keep the row.

**Fix.** The ledger adds that advice to the verdict that stands. So it does for another job's misplaced rows, and for `altered` keys at another job's release.
A released key must never be shown as `extra`, so a release still voids the lists that could hold one. `OtherLists` asks what a new run would: whether that
archive shares a folder or a file's bytes with the release, under a shard and range that can meet, or whether its count of rows fits a rewritten copy. The
release's entry names the lists that pass, and the ledger voids the others.

**Wrong turns.** The first fix left every release voiding every list under a similar key. The ledger cannot decide by paths alone, since a copy has other paths.

**Cost.** A release searches the manifests behind such lists, if there are any. The advice also reaches lists that a new run would have found unrelated. An unrelated
list is still voided if its shard's count of rows fits a copy by chance, if its manifest is lost, or if it is recorded during that release.

**Why the count stays.** The two jobs hash under different secrets, so only a new read of the other job's archive tells a copy from a table with as many rows. That read is what the next `verify` does, and it gives the list back. To
leave the list standing until then would show released keys as `extra`, and to read inside the release would make a deletion wait for another job's store. `OtherListsTest.theListOfAnotherTableWithAsManyRowsStands` is expected to fail.

**Test.** `OtherListsTest`, and `FencedEntriesTest.aReleaseFromAnotherArchiveLeavesAMismatch` and `anotherJobsMisplacedRowOnlyAddsAdvice`.
