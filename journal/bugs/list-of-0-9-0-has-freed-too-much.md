# An audit went on passing where a list had freed too much

**Found by** a reviewer (a model), by reading.

**How it showed.** The remainders that 0.9.0 has made with [too wide a list](list-frees-same-key-in-next-range.md) stay in the ledger, so the loss of such a row would pass after the upgrade too. Under `unique: false`, any list takes a later twin of its row.

**Cause.** Nothing held what an erasure has taken against what it has listed.

**Fix.** `OverdrawnLists` counts. An audit refuses a shard as `unaccounted` if obligations of disjoint ranges lack more rows than the deletions have listed for their table, or an open erasure has taken from its own remainder. Withdrawing and repeating the erasure mends it without giving anything up, and `erase --gone --shards` settles a closed one.

**Options that lost.** Doubting each row that was released after its list would refuse the manual's own order of steps, in which a waiting export is released during the erasure.

**Cost.** An audit reads the lists' indexes. The count misses an excess that is no greater than the listed rows which nobody owed, and obligations that an acceptance has reduced. It cannot see a closed redaction that took an unselected row.

**Test.** `ExactListsTest#anAuditTellsIfAListHasTakenALaterTwinToo` and `FormerListsTest`.
