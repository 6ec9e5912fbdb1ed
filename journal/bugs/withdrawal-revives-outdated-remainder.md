# A withdrawal let the rows of a closed erasure pass again

**Found by** the random operator, at seed 720513. Releases before 0.9.0 have the same rule, but were not tried.

**How it showed.** A shard had a top-up and three overlapping erasures. The last one closed, and the first was then withdrawn. A backup with the closed erasure's rows passed its audit. No row that was still owed could be lost by it.

**Cause.** The closing had marked a remainder of the first erasure as outdated. The withdrawal gave that remainder a successor, with the withdrawn rows added back and without the mark. A remainder without a mark says what a whole shard may hold.

**Fix.** Successors inherit the mark (`OutdatingRule.afterWithdrawals`, [since restores do it too](restore-revives-outdated-remainder.md)). Entries before format 12 keep their effect, as replay requires.

**Cost.** None.

**Left.** A successor that an earlier release has stored stays unmarked, and nothing in the ledger shows where it came from. [The upgrade](revived-remainder-of-0.8.md) now marks it.

**Test.** `RandomOperatorMovesTest.whatTheHuntFoundStaysFixed`.
