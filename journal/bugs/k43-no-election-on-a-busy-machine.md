# No leader was elected on a busy machine

**Found by** CI, where `LostDiskTest` failed 21 cases and was only rerun.

**How it showed.** With the test pinned to one core, 21 of its 22 cases failed again, all before their first write.

**Causes.** Each made the machine busier, so that none of them ended by itself.

1. A request for a peer's state that took 2 s dropped its connection, in mid-handshake. No handshake finished, and no node saw a majority.
2. Ratis's election timeout is fixed. Once a vote took longer, every election failed, and each started new threads.
3. The clock of "an election does not end" ran while a node was closed, so one that opened late reloaded at once.
4. In the test alone, the key manager derived its key from the password for each handshake, on a larger curve than credentials have.

**Fix.** A silent connection gets 3, 6 and then 12 s. After 3 s without a leader, the longest timeout grows by eight measured round trips. [An earlier form](../silences-under-load.md#a-second-look)
did so at all times, and slowed ordinary fail-overs. The clock starts when a node opens. The test's keys are like a credential's; its limits and its load are unchanged.

| The test's 70 nodes in one JVM, on a machine with other work, one run each | Cases that fail |
|---|---|
| Two cores, with 1 mended | 23 of 24 |
| Two cores, with 1, 3 and 4 mended | 23 of 24, now for want of a leader |
| Two cores, with all four | 8 of 24 |
| Four cores, 0.5.0 | 0 of 22 |
| Four cores, with all four | 0 of 24 |

**Cost.** A connection that swallows its bytes is replaced after up to 12 s instead of 2 s. Two more private members of Ratis are used.

**Test.** `SlowVotesTest`.
