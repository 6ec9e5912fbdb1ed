# A listing that was refused for lack of memory voided nothing

**Found by** the tester of the clients and connectors (a model).

**How it showed.** Twenty shards were VERIFIED, and 22,000 late source files came. With a heap of 96 MB, `verify` exited with 3 but showed every shard as VERIFIED, `status` exited with 0, and the old certificates passed
once the files had gone. The gate refused meanwhile, so no row could be lost.

**Cause.** [The limit on one listing](listing-fills-heap.md) ended it like an outage, after which verdicts stand because no change was seen. But this failure is caused by changes that were seen.

**Fix.** A listing notes each side and shard in which it meets a chunk that the ledger lacks. If it then runs out of room, those shards are voided, and all of them if the chunk is the archive's. A released source counts only if it shows more
files than were released, since a deletion changes chunks too.

**Not changed.** A listing that fails for another reason still voids nothing. Its failure says nothing about the files, and an outage must not cost a verdict.

**Cost.** Such a refusal also voids a live archive's shards whose rows the new files do not hold, since those files cannot be read. A `verify` with more heap restores the verdicts from the kept scans.

**Test.** `OutgrownListingTest`.
