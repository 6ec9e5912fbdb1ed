# Reads that wait for no mark

## The problem

Since [a majority answers](a-majority-answers.md), an entry that a node lacks is shown only after the leader's mark is in the work store. Ratis applied it at the commit, so
each read had to wait for that mark. During a run some entry is nearly always under way: with a node down and a saturated store, `status` took 8 s. If the store took no writes,
the leader resigned after 10 s, its successor could not settle its first entry, and nothing was answered.

## Options

| Option | Outcome |
|---|---|
| Let reads pass entries that they do not show | Reasoned. `status` counts the ledger's entries and results, so it shows nearly all. |
| Keep a second, settled copy of the ledger | Reasoned. It doubles the leader's heap. |
| Block Ratis's apply thread until the mark is written | Reasoned, for the second time. The barrier after the mark, and that of a returning node, need the same thread. |
| **Keep the one unsettled batch aside, and apply it when it is settled** | Built. Empty batches pass it. |

A snapshot, a later leader's entry or the end of the term applies the batch early. The old wait in `Log.settled` still covers that, so safety rests on nothing new, and the model is unchanged.

Two more things stood in a read's way. When the peers took over 100 ms, it fell back on a barrier, which queued behind the waiting append; it now keeps asking the peers meanwhile. A barrier of
its own was tried on paper: it would time out behind a large batch on a slow link, and end the term. And the leader resigned. It now stays, unless it cannot even read the store and the other running
nodes are a majority without it. The same rule frees a new leader that alone is cut off from the store, which used to wait for ever. [A hand-over](bugs/leader-cut-from-store-keeps-leading.md) has since replaced it. After 10 s, requests that would write fail with the cause.

`MajorityTest.readsGoOnWhileANodeIsDownAndTheWorkStoreTakesNoWrites` fails if the batch is applied at once. The 8 s were not measured again.

## What is left, and a cure that is wrong

**If the leader changes during a write, while a node is down and the store takes no writes, nothing is answered.** [Otherwise its successor answers reads](bugs/known-k22-no-answers.md). It looked as if a new leader could serve without a mark of its own when an older mark covers its last
real entry. That is Raft's "figure 8" in another form. A leader commits an entry and marks it late. A follower forgets it, is admitted by the older marks, and elects the third node, which appends one entry of its own.
The first node wins again, finds the entry marked, and shows it. The follower forgets once more. Now the third node's log ends in a later term than the mark, passes the floor, and wins without the entry.
Only a mark of the present term closes that, just as only an entry of the present term commits. This was reasoned, and not modelled.
