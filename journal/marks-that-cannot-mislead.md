# Marks that cannot mislead

## The problem

The marks of [a majority answers](a-majority-answers.md) rested on three things that nobody had checked: that a write is over when
its caller gives up, that a reading which gives nothing has found nothing, and that all nodes use one store. Testers broke each.

## The model

It was extended first. Each line has three nodes, two terms and one entry.

| Variant | Sound rule | The rule of 0.5.0 |
|---|---|---|
| `LATE`: a write lands at any later time | Holds, 11.1 million states | `OVERWRITE` fails after 5.2 million |
| `STRAY`: one node has a store of its own | Holds, 1.3 million | `TRUSTS_STORE` fails after 1.1 million |
| `ALL_BACK`: every disk loses its last entry | Holds, 1.5 million | `UNREAD_ABSENT` fails after 0.9 million |

The model keeps one number for all marks, so it does not cover the listing and the pruning below. Those are reasoned.

## Late writes

| Option | Outcome |
|---|---|
| A conditional PUT | A folder has none, nor has every S3 store. |
| A numbered file for each write | A dead process's late write can have a higher number than its successor's. |
| A ring of files, with a slot given up after a failure | The store's client repeats requests by itself, so we do not learn of the failure. |
| **The name spells the mark out, and a reader merges all names** | Built. No name ever has two meanings. |

Old files must go, and a listing is not of one moment: it can miss both a new file and the one just deleted. So the owner deletes in ascending
order, five seconds after the successor was seen, and a reader fetches the highest file that it listed. If that is still there, no higher
one has been deleted under the listing. Files of 0.3.0 to 0.5.0 are merged in, and pruned like the others.

## One store

Equal `--work` options are not enough, since a mount can be missing. An id in the store and the ledger was weighed, but a wipe must stay legal,
and the ledger is not known before admission. Instead each process writes a random name and tells it to its peers. A node counts its marks
only while it has seen a majority's names in its own store. The name also carries the date of the node's certificate, which fences a replaced machine.

## What cannot be closed

- **Disks and marks that go back together** (K13), or a state and its witness (K2). Every byte that a node can read is then as it was at an earlier moment, at
  which answering was right. No rule can tell the two apart. Only a bundle kept elsewhere can.
- **The last tenth of a second, if all disks go back.** Closing it would make every commit of a healthy cluster wait for the store.
- **An old majority that reaches neither the store nor a recovered node** (K14). It sees what a sound majority sees in a partition with the store down, and must answer
  reads there. A lease from the store would silence both. It can record nothing, since that needs a mark, and a recovery now needs `--lost` for each of its nodes.
- **A replaced machine with the same credential** is the same node to everyone. Peers reach it only through its host name.
- **A wipe of the marks between a write's timeout and its landing** leaves that mark alone in the store. It misleads only if its writer is dead, another disk is lost, and all other nodes have written theirs again.
- **A mount that goes away under a running leader** is noticed within five seconds.

## The silences that stay

K22: a new leader with a node down needs a mark of its own term, as [reads without marks](reads-without-marks.md) shows. A store that retried for minutes hid
that cause, so a write that takes over three seconds is now named too.

K31: a leader could write a stand-in for an absent node's deleted mark, after a barrier. On paper that covers the absent node's replies but not its votes, and a
stand-in that lands late after a second wipe would hide a later leader's entries. It was not built. The waiting nodes name the missing mark and the cure.
