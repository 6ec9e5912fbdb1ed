# A control node that returns with an old or empty disk

## The problem

Raft assumes that a disk keeps what it acknowledged. Commit a void on A and B while C is down, roll B back, stop A: B and
C elect a leader and the void is gone. `LostDiskTest.withNoFloorTheyForgetIt` shows it on real Ratis servers. A node
cannot see that its own disk is old, so the remedy has to apply to every start.

## Rules tried

Each gives a starting node a floor (a term and a log position) that binds its votes. The counts are the states that Spin
stored before it found two leaders in one term; all are variants of `model/gate.pml`.

| Rule | Result |
|---|---|
| None | Fails with three nodes, after 95 states. |
| The floor binds voters only | Fails with three, after 5,332: a candidate's own vote is a vote. |
| Ask a majority of open peers | Fails with five, after 396,708. The one peer not asked may be a candidate that holds the forgotten vote. For three nodes this rule is "ask all", which hides the hole. |
| Ask all, once | Fails with five and two faults, after 1,665,116: the answers are not of one moment. |
| Open once the log reaches the floor | Fails with three and two wipes in a row, after 47,069. |
| **A new entry committed without the node, or all asked twice; open once log and term reach the floor** | Holds. The largest runs: three nodes, two terms, two entries, two restarts (18 million states); five nodes of which two stand, two terms, one entry, two restarts (26 million). |

The fifth line was our own first version, already running and passing its tests. We had argued that a forgotten term
was covered by the floor. But the floor is only in memory, so the node counted as healthy while its disk still lacked the
term, and a second wiped node could then lead that term again.

Reads that a majority confirms without an entry were added later. The model takes only those that began after a later term was won, which
adds about 1% to its states. They hold. If a peer confirms by the term on its disk, without its floor's, three nodes fail after 8,721 states.

With three nodes and three terms, two restarts hold (20 million states); three did not finish in 4 GB (90 million
states, no violation so far). For five
nodes the model limits who stands and the order of polling, so those runs are evidence and not proof.

On real servers, `RandomFaultsTest` lost nothing in 160 rounds with writes during the faults (two seeds, three and five
nodes, 40 rounds each). With the floor taken out, it lost acknowledged entries within four rounds at both sizes.

## The witness

With one of three nodes dead, another cannot restart by itself. We weighed letting a high-water mark in the work store
stand in for the dead node. This was reasoned, not built.

| Use of the mark | Why not, or why |
|---|---|
| Written before each reply; allows opening | Sound only if commits wait for it. A work store that is down would stop a healthy cluster, and every commit would pay an S3 write. |
| Written later, or skipped when the store is down; allows opening | The mark can lag, and a lagging mark looks like a current one. It would approve exactly the loss that the gate exists to prevent. |
| Written first only while a node is behind; allows opening | Probably sound for entries. It must also cover forgotten votes, and it stops commits when one node and the store are both down. |
| **Written later; can only forbid** | Costs the commit nothing, and a wiped store is harmless. It catches what no rule among the nodes can: all disks restored from the same backup. |

The price is that this double fault needs an operator: a replacement node, or `--recover` and a new `verify`.

## First start and recovery

A new cluster and a wiped majority both show empty disks. A node marks its disk as joined before its first vote, and an
entry needs a majority of votes. So entries beside a majority of unmarked disks mean a wipe, and no `init` command is
needed that someone could run twice.

A recovery changes the Ratis group's id rather than its members. Ratis then rejects the old members' messages by
itself, and no second path for changing the configuration has to be trusted. The machine remembers the last epoch in
which it applied anything, so whichever node leads first writes the recovery entry, even if the recovering one dies.

A node with `--recover` that saw a newer log at first only named that node and waited. An operator who then restarted the
node named took it out of sight, and the first one, with a majority of empty disks, recovered from its own empty log. The
survivor set its log aside, and the keys and releases with it. Both the test and the fault runs had stopped the first node
beforehand, which no message asked for; a test of `cluster up` that did just what the message said found it. Now a node that
has once seen a newer log drops the option until it is restarted.

Recovering without being asked, when all nodes are present and most are empty, would be safe against false passes. We
left it to the operator, because a disk that only failed to mount looks the same, and verdicts would vanish unannounced.
