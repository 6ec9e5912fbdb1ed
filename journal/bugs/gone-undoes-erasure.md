# Accepting one tenant's loss undid the erasure of another

**Found by** a tester of erasures under races and kills (a model).

**How it showed.** Of two erasures in one shard, the first was withdrawn and the second carried out. A third tenant was then lost. The audit called the erased tenant lost too, and after `erase --gone --match` the archive passed only with that tenant put back.

**Cause.** The remainder that a withdrawal leaves had no tally, so the audit and the acceptance fell back on the tally from before the erasure.

**Fix.** Neither takes a tally that precedes an open erasure any more. That alone would end in `tally-needed`, so the upkeep after a withdrawal also counts the remainders that lack a tally (`MissingTallies`). The ledger cannot derive these tallies, since it keeps what an erasure takes only as one digest.

**Cost.** The withdrawal reads the files whose scans have not counted their tenants. A loss that came before the withdrawal can be accepted only for the whole shard.

**Test.** `InterruptedActTest.theRemainderThatAWithdrawalLeavesKeepsAnErasedTenantErased`.
