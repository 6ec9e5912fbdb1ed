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

## The rules of admission, and each failure, in detail

Raft assumes that a disk keeps what it acknowledged. A restored or replaced disk does not, and its node could help the cluster to
forget a void. So a node that starts takes no part until it has learnt how far its log must reach. It learns that in one of three ways:

- The leader commits a new entry without it.
- Every node reports its log, and the work store has been read and shows no later entry.
- A majority reports, and the work store has every node's *high-water mark*.

A high-water mark is a small file in which a node records the last entry that it must not forget. While a node lags or is down, the
leader writes its mark before it answers a write; reads do not wait for that. Every reported entry is thus known either to all nodes or to the marks.
Each mark is a new file, so a write that lands late lowers none. A mark counts only beside its *anchor*, a file that is written with a single request and so cannot
come back, which keeps a write that lands after a wipe from passing for the latest mark. A node relies on its mark only once it has found, in
its own work store, the files that a majority of the running nodes put into theirs.

### Failures

| Event | What happens | What to do |
|---|---|---|
| A minority crashes, pauses or is cut off | Another node leads, if the leader was among them. | Restart what crashed. |
| One node reaches a majority, but no other does | That node leads after some seconds, unless its log is behind theirs. | Mend the network. |
| A minority returns with old or empty disks | They catch up. The leader may change once. | Nothing. |
| Nodes restart while a minority is down | Answers resume within 20 s. | Nothing. |
| They restart, but the marks are missing, or show an entry that no running node has | There are no answers, since a void might be lost. | Bring the missing node back, or [replace it](../docs/operations.md#replacing-a-control-node), or else [recover](../docs/replication.md#recovering-from-a-lost-majority). |
| A majority restarts, and the work store is slow or cannot be read | They wait for the marks, and say so. | Mend the store, or the right to list and read it. |
| All nodes restart, and there is no mark at all | Verdicts stay, but the cluster counts as restored, since its disks may be old. | If they are, `restore` the latest bundles. |
| A node has another release, another `--work`, or another store at that path | It is turned away, and says why. | Mend its settings or its mount. |
| A replaced machine starts again | It finds the newer credential's trace in the work store, and takes no part. | Stop it. |
| A node is down, and the work store takes no write | Writes give up after 10 s, and may still take effect later. Reads go on, unless the leader changes while a write is under way or waiting. | Mend either. |
| A node is down, and only the leader cannot write to the work store | After 5 s it hands over to a node that can. | Mend its access to the store. |
| Most disks are empty, or older than the marks | There are no answers. | Put the disks back, or else [recover](../docs/replication.md#recovering-from-a-lost-majority). |
| A node's files are damaged | It drops a damaged end of its log, or moves its data to `log/set-aside-damaged`, numbered from the second on, and starts empty. | Delete that folder, which holds keys. |
| A node's files cannot be read | It tries once more, and then sets them aside whole. | Check the disk. |
| A disk is full | The node stops and tries again each second. | Make room. |
| A node stays behind for 30 s, and no snapshot is arriving | It reloads its log from disk. If its snapshot holds an entry that the cluster has dropped, it sets its data aside as damaged. | If it says so repeatedly, check the disk, or restart it with an empty folder. |
| A node's log hangs for a minute, or its heap is full | The process exits. | Run it under [a supervisor](../docs/operations.md#systemd). |
| A firewall forgets the log's connections between two nodes | They are replaced once an election has lasted 5 s, or a follower has been silent for 15 s. Each repeat within that election, or for that follower within ten minutes, waits four times as long while bytes still arrive, and otherwise 5 s longer than the first. | Nothing is needed. |
| A machine has many times more busy threads than cores | A fail-over takes 2 to 7 s with seven busy threads a core, and longer with more. Elections that keep failing are given up to 8 s more. | Give control nodes cores of their own. |
| A clock is wrong | No verdict is wrong, but recorded times are. S3 refuses the node, and TLS may. | Set the clock. |

A node that waits says why, in its log and at `GET /v1/node`. [The members can change](changing-the-members.md), and so can their addresses.

## Epochs

Each recovery begins a new *epoch*, and nodes of different epochs exchange no entries. An old member that meets the new
epoch moves its data to `log/set-aside-epoch-…` and joins empty. Old members that still form a majority elsewhere stop
answering when they see the new epoch in the work store. Every reply also states its epoch, and the commands and workers refuse a lower
one than their account has seen, which they remember in `~/.local/state/shardproof/epochs/`. To a client that has never met the new epoch, old members that cannot read the work store
look like a sound majority. They can answer its reads, but permit no deletion, since that needs a mark.

## The log's files

| Where | File | Holds |
|---|---|---|
| `--state` | `ledger/entries-N` | A snapshot, then entries, each with a CRC-32C |
| | `ledger/head` | N, the snapshot's checksum, and how many bytes were acknowledged |
| | `ledger/mark` | Its own inode and time of creation, by which a copy of the folder is known |
| | `ledger/branch` | The random id under which the witness knows this log. A copy or a rollback gets a new one. |
| | `ledger/forebears` | The log's earlier branches and their lengths, so that a witness which knows one of those sees no rollback unless it has grown since |
| | `ledger/witnesses` | The folders in which accounts keep this state's witness |
| Control node | `log/replica/member.json` | The cluster, the epoch, whether this disk was ever caught up, and the roster |
| | `log/replica/EPOCH/` | Ratis's log and snapshots |
| | `node.revoked` | The names that the ledger has revoked, which the node refuses from its start and tells its peers. Without this file, the node counts as having lost its folder. |
| Work store | `evidence/witness/log-CLUSTER/NAME~….json` | That node's high-water marks, of which the highest counts. After a recovery the folder is `log-CLUSTER-epoch-N`. |
| | `evidence/witness/log-CLUSTER/NAME~….anchor` | Shows that the store has not been wiped since the marks that name it were begun |
| | `evidence/witness/log-CLUSTER/NAME~….running` | The trace of that node's process and credential, by which the others know that they share its store |
| | `evidence/witness/log-CLUSTER/members-….roster` | Who the control nodes are, once they have changed |
| | `evidence/witness/revoked-CLUSTER/NAME` | The notice that this credential is revoked |
| | `evidence/witness/log-CLUSTER/NAME.probe` | A trial write, made while the leader cannot write its mark |
