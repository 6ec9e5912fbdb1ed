# A revoked control node silenced every restart after a wipe

**Found by** the tester of the operator's tools (a model).

**How it showed.** One control node of three was revoked, and the work store was wiped. At the next restart the other two waited for its mark, and advised replacing it, which a revoked name forbids. A recovery opened the cluster and voided every verdict, and
the restart after that was silent again.

**Cause.** Admission by the marks needs one from every node, and only its owner wrote a mark.

**Fix.** A leader that finds no complete mark of a revoked node writes one for it (`MarkDeputy`). It first writes a new anchor, then commits a barrier, and marks the barrier's position. The files have the usual form, and no rule of admission changed.
A waiting node now says which of its peers are revoked.

**Why it is safe.** A mark must cover its node's reported entries and its votes.

- An entry that the node marked before the anchor was committed before the barrier, and so precedes it. A mark that it wrote after the anchor is deleted only by a wipe, which takes the anchor too.
- The leader waits until a majority, itself included, reports that it has recorded the revocation and has no connection to the node left. Any later majority includes one of those. If that one is a voter, its own mark covers the term. If it is the candidate, it counts no
  vote of the revoked node, and so has other voters. Terms that were won earlier are at most the barrier's.

The model checks the first point as `DEPUTY`, in which the node may even go on leading. The second is reasoned, since the model leaves out the terms in lost marks.

| Variant, with three nodes and two terms | States | Result |
|---|---|---|
| `DEPUTY`, one entry and one restart | 19 million | Holds |
| `DEPUTY`, two entries and no restart | 0.7 million | Holds |
| `DEPUTY`, two entries and one restart | 213 million | No violation when the 9 GB ran out |
| `NO_BACKERS`: the entry was committed before the anchor | 0.2 million | Fails |

**What stays.** If the nodes restart within some five seconds of the wipe, or are down during it, [they cannot know what the mark showed](known-k31-missing-marks.md). That takes one recovery, and no longer one for each restart.

**Cost.** One anchor, one empty entry and one mark for each revoked node after each wipe.

**Test.** `RevokedMarksTest`.
