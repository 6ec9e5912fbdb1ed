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

**A second round.** Three cases failed again in CI at a load of 114. Ratis's own log, on two cores, showed four more causes.

5. A node without a floor called elections, which every voter had to refuse. Their handshakes and threads kept the nodes from getting floors. Such a node no longer stands.
6. A peer that answered one request late counted as returned, so Ratis's connections to it were made anew. That now takes a connection that was really given up.
7. When every answer took over 2 s, a node dropped them all and asked again. It now waits up to 8 s for those that make a majority, and polls slow peers less often.
8. Only the longest timeout grew, so most draws were still too short, and it grew only with round trips, which show neither a slow disk nor cold code. The shortest grows too, and both grow for as long as a majority in touch elects nobody. Commits get the same extra time.

| The same 70 nodes on two shared cores, with Ratis's log on | Cases of 24 that fail, in each run |
|---|---|
| Before | 7, and 5 with that log off |
| With 5, 6 and a shortest timeout that grows | 0 |
| With 7 as well | 16 |
| With all | 0, 0, 0 |
| With all, that log off, and the machine at a load of 190 instead of about 100 | 6 |
| With nearly all, on one core | 23 |

The third line showed that round trips were the wrong measure. In the fifth, each failing cluster had a leader in its first or second term when the minute ended, so its nodes were starved and no longer undid each other's work. One shared core is too little for 70 cold nodes: their handshakes alone take most of the minute. Giving a stuck election more time at first also delayed the reload of a node that cannot store its term, which a test caught; that has its own clock now. And at first a node waited the 8 s for a paused peer although the other had refused the connection, so it saw that one return late. A fault run at a load of 190 caught this as a silence of 27 s. A last run on two cores had no time-out, but one case found fewer segments of the log than it meant to damage; its set-up now writes until they are there.

**Cost.** A first election comes up to 0.4 s later. A node that hears nobody says so after 8 s instead of 2 s. For up to half a minute after failed elections, a dead leader is noticed up to 8 s later. A connection that swallows its bytes is replaced after up to 12 s instead of 2 s. Two more private members of Ratis are used.

**No expected failure.** What is left is starvation: each failing cluster above made progress, and only too slowly. It shows only as a time limit on a machine of a certain load, so a test would stop showing it on a quicker one, and fail the run.
The part that can be forced, votes that come late, is fixed and has a test. Delays beyond the longest timeout would force a silence, but that of a broken network, and not this one.

**Test.** `SlowVotesTest`, `RoundTest` and `LateAdmissionTest`.
