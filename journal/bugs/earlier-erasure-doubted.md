# Sound states of the formats 8 to 11 had a shard refused

**Found by** CI, in 14 cases of `KeptStatesTest` and one of `RolledBackStateTest`. No release had the fault.

**How it showed.** An erasure had closed, a later one was withdrawn, and a top-up or a third erasure followed. After the upgrade a shard was `unaccounted`, even one that neither of the first two had touched.

**Cause.** [The precaution against revived remainders](built-on-revived-remainder.md) counted every erasure from before the withdrawal. But a withdrawal revives only a remainder of the withdrawn erasure, and that lacks the rows of each erasure that was announced earlier.

**Fix.** Only the erasures between the withdrawn one and its withdrawal count. An earlier one that had lost its values subtracted nothing, but it ends only by a repeat, which counts, or by a retirement, which counts too. No test has that retirement, since 0.8.0 cannot make one.

| Other option | Why it lost |
|---|---|
| Count only erasures whose acts name the shard | It still refuses the same history within one shard, and an act does not name obligations that come later. |
| Judge a top-up's successor digest by the time of its certificate | With the order in place, we found no sound state that needs it. |

**Check.** The real 0.8.0 played 185 random stories of one shard, with two erasures in either order, top-ups, wipes of the scratch, a withdrawal and a backup. It passed erased rows in six, and in each the withdrawn erasure came first. After the upgrade none of the 185 passed erased rows.
Of the 62 without a backup, 13 were refused by this precaution alone, all in the order that it doubts. Another 20 failed their audit: 14 had failed under 0.8.0 too, and six had a late row that was verified but [not released](revived-remainder-of-0.8.md).

**Left.** An erasure may have reached any obligation that passed the gate while it was open. A certificate does not record that time, and the audit of a backup knows it only for a shard's last release. So in the doubted order, a shard that no such erasure has touched can need an acceptance too.

**Test.** `FormerWithdrawalsTest.anErasureFromBeforeTheWithdrawnOneNeedsNoAcceptance`, and those that found it.
