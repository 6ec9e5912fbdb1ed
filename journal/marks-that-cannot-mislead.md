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

After a wipe, late writes could rebuild an old state of the folder. So a complete mark names an [anchor](bugs/late-marks-of-two-nodes.md), which no late write can bring back.

## One store

Equal `--work` options are not enough, since a mount can be missing. An id in the store and the ledger was weighed, but a wipe must stay legal,
and the ledger is not known before admission. Instead each process writes a random name and tells it to its peers. A node counts its marks
only while it has seen a majority's names in its own store. The name also carries the date of the node's certificate, which fences a replaced machine.

## What cannot be closed

- **Disks and marks that go back together** (K13), or a state and its witness (K2). Every byte that a node can read is then as it was at an earlier moment, at
  which answering was right. No rule can tell the two apart. Only a bundle kept elsewhere can.
- **The last tenth of a second, if all disks go back.** Closing it would make every commit of a healthy cluster wait for the store.
- **An old majority that reaches neither the store nor a recovered node** (K14). It sees what a sound majority sees in a partition with the store down, and must answer
  reads there. A lease from the store would silence both. We thought that it could record nothing, which was wrong, and later [built that lease](epoch-lease.md).
- **A replaced machine with the same credential** is the same node to everyone. Peers reach it only through its host name.
- **A mount that goes away under a running leader** is noticed within five seconds.

## The silences that stay

Each has two histories that the running nodes cannot tell apart, and that need different answers. A is the absent node, and B and C run.

**K22, if the leader goes during a write.** B and C hold an entry of A's, and no mark can be written. A may have reported it, so they must not hide it. Or A may have died
before it was settled. If they show it then, B can lose its disk, be admitted by the old marks, and help a node without the entry to win. Only a mark of the new term prevents that, as
[reads without marks](reads-without-marks.md) shows. What A is known to have settled is free of this doubt, and is now shown at once.

**K31, if a mark is ahead of B and C.** A has reported an entry that only A still holds. Any answer would lack it.

**K31, if A's mark was deleted.** Let B and C start after the deletion. In a second history A had reported a void with B while C was cut off, and B's disk then went back. Only A's mark told the two apart, so B and C see
the same bytes in both, and must wait.

If B and C still run when the marks are deleted, they know more. Their own new marks are no substitute, since nothing in those says that A's was missing, and A may lead again later (`STAND_IN`). With anchors,
the leader can write a mark on A's behalf, for an entry that it commits after a new anchor. It does so [if A is revoked](bugs/revoked-node-blocks-restarts.md). Otherwise that mark would [leave A's votes uncovered](bugs/known-k31-missing-marks.md).

| Variant, with three nodes and one entry | States | Result |
|---|---|---|
| `INHERIT`: a new leader shows what was reported; two terms, and three | 3.4 and 54 million | Holds |
| `SHOWS_ANY`: it shows whatever a majority holds | 7.9 million | Fails |
| `WIPE`: the marks are deleted, old writes land of which one needs no anchor, and the other nodes mark what they hold | 52 million | Holds |
| `OLD_MARK`: they write their old marks again | 17 million | Fails |
| `NO_ANCHOR`: every old write counts | 12 million | Fails |
| `STAND_IN`: the running nodes' new marks suffice | 17 million | Fails |

In each silence the caller is told the cause and the cure, which `SilenceCauseTest` and `MajorityTest` check. On a machine with a load of 80, `status` named it after 9 s for K31 and 10 s for K22. A store that retried for minutes once hid that cause, so a write that takes over three seconds is named too.
