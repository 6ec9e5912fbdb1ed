# An old majority answered reads after a recovery

**Found by** a tester who followed up the leads (a model).

**How it showed.** Cut off from the store and from the recovered nodes, the old leader went on showing VERIFIED.

**Cause.** Nothing that it could reach knew of the recovery, and it took that silence for good news.

**Fix.** A leader answers only under [a lease](../epoch-lease.md), which a recovery waits out. We had first rejected this, because it silences a sound majority too. It stays open if all old nodes run on.

**Cost.** While a control node is down and no other can read the work store, there are no answers. A recovery takes seven seconds longer.

**Test.** `SupersededNodesTest`, and the expected failure in `OpenSilencesTest` for what stays.
