# Replacing a control node at a new address

## The problem

[Fault seed 802](fault-runs.md#the-runs-after-030) left five nodes without a leader for 120 s. Two had been lost with their marks and came back
empty under new host names, and the survivors were being restarted one at a time. The run's disks were gone, so the cause was a guess, and only the manual changed.

`ReplacementTest.theOnlyNodeThatCanLeadHasTheOldAddresses` builds the state, and failed as the run had. The guess was right but incomplete. It takes all three survivors:

| Survivor | Addresses | Why it cannot lead |
|---|---|---|
| Restarted for the replacement | New | It hears everyone and gets a floor, but its log is behind that floor. |
| Restarted during the outage | Old | It hears three of five, and two marks are missing. It has no floor, and so does not vote. |
| Never restarted | Old | It has the best log, and two votes: its own and the first node's. |

The new nodes would vote, but Raft dials from the candidate. That the run was in this very state is still an inference.

## Options

| Option | Outcome |
|---|---|
| Tell operators to restart all survivors at once | What 0.4.0 did. A documented trap is no cure. |
| Let the node that is behind fetch entries without a leader | Reasoned. It is a second replication protocol. |
| Put addresses into the work store | Reasoned. Whoever can write there could redirect the log, and it fails with the store. |
| Change the address inside a running Ratis | Its table of peers is private, and keeps the first address. |
| **A node that is not open says where it is; a peer that finds the old address silent tries that one, and reloads Ratis** | Built. A reload is what a revocation does already, and costs one election. |

The announcement comes over mutual TLS, and counts only once the node answers at that address under a certificate for that host.

**Only an empty node is followed.** The first design followed any node. But suppose that the replaced machine is started again by mistake. Until now nobody dialled it.
With learnt addresses, a survivor that is cut off together with it would take its vote, and the two would be a majority beside the real one. So a disk that has ever
joined is not followed. An old machine that comes back *empty* cannot be told from a replacement; only the manual's first step stops that.

Learnt addresses are not stored, since `--controls` would then have two masters. The node logs a warning instead. The tests' own links needed care too: a node's
address for itself would have been a way round a frozen link, so it leads nowhere until the node has moved.

## Result

`tools/faults run --controls 5 --seed 802 --faults 8 --kinds 'lose *'` on `0769417`, on six cores of a busy machine: the four kinds twice each, 5,424 replies, no violation.
That is the fault as written, but not the original run's sequence of 20, and the original failed only by chance. The deterministic test is the evidence.

# One writer for each mark

A member that misses a recovery keeps running under its name, and wrote to the same file as its recovered namesake. This was noted as "old members may not see the
recovery". It was worse: a complete mark of an earlier epoch says that its node has promised nothing in the present one. So the overwritten mark could have admitted a
node that had forgotten a void.

Reading before each write was the obvious cure. It doubles the wait for a mark, and only narrows the window, since a store has no compare-and-swap that we may count on.
A file for each process would need deleting others' files, with the same race. **Each node now has a file for each epoch,** and its latest decides. It deletes its own older
ones, so that a lost file counts as missing. Readers list the folder, one more request each 5 s. The rule of admission is unchanged, and so is the Spin model, which has no recoveries.
