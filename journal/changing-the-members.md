# Adding and removing control nodes

## The problem

The names in `--controls` were the cluster's identity. So revoking one of three nodes ended fault tolerance for good, and three could never become five. The fleet's scenarios `replace-revoked` and `grow-to-five` both ended as "cannot be done".

Ratis can change its members. But [admission](old-disks.md) asks "all nodes", or "a majority and the marks", and a node with an old or empty disk is the last that can say who those are.

## Who a starting node must ask

| Option | Outcome |
|---|---|
| A new Ratis group for each set of members, as a recovery makes | Not built. It stops the log at each change, and needs a second protocol for the hand-over. |
| The members in the node's own log | Fails in the model (`OWN_ROSTER`): a wiped node asks the three old members, and forgets its vote for the newcomer. Two nodes lead one term. |
| The newest members in any peer's log | Fails the same way (`NO_NOTICE`), when only the newcomer holds the entry that names it. Ratis would refuse that candidate, but we did not want safety to rest on a check that we must loosen (see below). |
| A roster in the state machine | Dropped on paper. After a restart of all nodes nothing is applied until there is a leader, and a committed entry that is not settled can be lost. |
| A notice of the change, sent without waiting | Fails (`FEW_KNOW`). |
| **A roster that is on a majority's disks and in the work store before Ratis hears of the change** | Holds. |

So there are two records. Ratis's configuration, in the log and in each snapshot, says whose votes count. The `Roster` says whom a starting node must hear. It is true by its content, since it names either both sides of a change
or an outcome that is settled, so any peer or the store may pass it on. Its version is the position of a settled barrier, which orders the rosters of rival leaders without a counter.

One guess was wrong in the harmless direction. We expected the model to fail if the outcome is published before it is settled. It held (5.5 and 7.1 million states), probably because majorities of sets that differ by one node overlap. The code waits all the same.

| `model/members.pml`: four nodes, two terms, one lost disk | States |
|---|---|
| Adding, and removing, with any node struck and two candidates | 2.1 and 3.1 million |
| Adding with the marks, the first leader struck, or a candidate | 4.1 and 9.3 million |
| Removing with the marks, and the removed node back with an empty disk too | 3.6 million |
| Adding and then removing, with four entries and one candidate | 1.4 million |
| `NO_NOTICE`, `OWN_ROSTER`, `FEW_KNOW` fail after | 21, 150 and 228 thousand |

With every node a candidate, or with the marks and every node struck, the runs had not ended at 5 and 7 million states. Polls are one step here, since `admission.pml` checks the two rounds. So this is evidence, not proof.

## Smaller decisions

- **A newcomer writes its mark before the roster names it.** Otherwise a newcomer that never answers would keep the others from opening after a restart, for want of its mark. Such a node now changes nothing at all.
- **No `--join`.** Settings are only an assumed roster, which gives way to that of any node that has joined. A newcomer cannot found a rival cluster, since the marks of all names now count, and not only those in its settings.
- **The founders' names stay in the roster.** A node that was first run alone by mistake has a log of the same group and terms, and Raft would take it for a copy.
- **A removed name is never used again,** so a node that returns needs no further identity.
- **A leader hands over before it is removed.** Ratis would close it in the middle of its reply.
- **Fewer than three is refused.** To replace a node, add first: with one of three dead, the other two and the newcomer are a majority of four.
- **A recovery takes the newest roster,** whatever the log that it begins from says, and undoes a change under way.

## What the source of Ratis 3.3.0 showed

| Found in | Fact | What we do |
|---|---|---|
| `LeaderProtoUtils` | A snapshot that is sent in chunks carries no configuration. | Each snapshot begins with one. It takes effect under the lock of the swap, since the machine loads the file only later. `raft-meta.conf` is still deleted: it has no checksum, and can be ahead of the log. |
| `VoteContext.checkConf` | A voter refuses a candidate that its log does not name. A node that missed a change and the newcomer could elect nobody. | A node that lacks the roster's barrier counts by the roster until its next entry. It cannot win meanwhile. |
| `ServerState.updateConfiguration` | A second copy of old entries drops the later configurations, though their entries stay. | They are put back. |
| `RaftServerImpl.start` | A node that is on only one side of a change does not vote until it has heard a leader. | It is started as a follower. |
| `LeaderElection` | A candidate outside its own configuration closes its server. | It does not stand. |
| `LeaderStateImpl.checkProgress` | A newcomer's first answer is overdue before it is asked, given our leader's patience. | It gets 20 s. |
| `ServerImplUtils` | A server refuses to load in a group that lacks it. This one was found by a test, as a newcomer that never answered once the store had a roster. | The empty log's voters include the node itself. |

## The node that joins or leaves may lead

At first, that node could be left with the best log and no way to be elected. We had thought that stopping it would help. It does not when four become three, since the other two are no majority of four. Three tests of this waited their whole minute.

| Option | Outcome |
|---|---|
| It votes whatever its log | Safe only for an even number of members, and nodes that restart still take their floors from it. Not built. |
| A voter counts by other members for the length of one vote | Ratis waits for its timer's thread inside a vote, and that thread wants the same lock. Not built. |
| It counts by both sides, the larger as the new one | Dropped on reading Ratis: a new leader's first entry has only the new side, and must equal any configuration at its index. |
| **It counts by the larger side, and so does each voter that it is ahead of** | Each majority of that side meets each of the other. A winner logs that side, so a removal is undone, and the client repeats it. |

The third row showed that **the model had differed from the code:** its new leader kept both sides until they were committed. It now logs the new side at once, as Ratis does, which is safe only because one node changes at a time.

The model then refuted our first rule (`GONE_STANDS`). A leaver whose log already lacked its name stood all the same, a node voted for it and lost its disk, and that node's poll no longer asked the leaver. Two nodes led one term.
We had believed that Ratis never sends a leaver that entry. But a leader that is elected in mid-change keeps its sender to the leaver for the whole term. So such a leaver does not stand.

The counts of states above are from before these edits. The model still leaves out that a node which lacks the roster's barrier counts by the roster.

## Runs

All ran once, on four cores of a VM with a load of 40 to 70, which they shared with tests or a compiler.

| Run | Result |
|---|---|
| `tools/faults run --kinds 'change members *' --faults 4 --seed 2` | No violation in 3,768 replies. The longest time without a status was 20.5 s. |
| The same with seed 1 and all seven kinds | Every change ended, but the run counts for nothing: its archives lay in memory by mistake, so the gate refused them, and the checker reported 45 violations. |
| `fleet replace-revoked` | Unaided, with right answers. The newcomer had joined 22 s after its start. |
| `fleet grow-to-five`, twice | Right answers, but **it misses its 30 s,** with 44 and 39 s. In the second run, the three cold processes took about 25 s until they first heard a peer. Each addition then took 3 to 5 s, and the second command took 6 s to arrive. |
| A cluster that 0.8.0 made | It opens with the same key, and lists its members. |

**The restart under load is not cured.** In the run with seed 1, killing all nodes gave 31.6 s without a status. One node listened after about 10 s, took 13 s more to load its log and hear its peers, and 4 s to catch up.
So most of the time again goes before the first election, as [the earlier profile](cost-of-faults.md#the-restart-profiled-by-class) found. The 13 s were not profiled, and are the place to look next.

### A tester's runs

Each ran once, with a full build, on four cores of a VM with a load of 110 to 160, unless it says otherwise.

| Run | Result |
|---|---|
| By the manual, before the fixes and at a lower load: one node of 0.8.0 grows to five, two of them at once, and the first three leave beside a job | The verdicts stayed. The removed nodes, back with old flags and two empty disks, took no part. |
| By the manual, with the work store on MinIO: a revoked node is replaced, the store is stopped and wiped, the leader is paused in an addition, an old disk returns, and a recovery comes in mid-change | The verdicts and the key stayed. Both interrupted additions were undone, and could be repeated. |
| `fleet grow-to-five`, with the cores to itself | **It joins after 21 s,** within its 30. |
| The same beside two other clusters on those cores | It misses, with 45 s. The newcomers first heard a peer after about 25 s, and the second command took 8 s to arrive. Nothing was changed for this. |
| `costs restart`, with the cores to itself | A status came after 7.1 and 7.7 s. |
| `run --kinds 'change members *' --faults 6 --seed 3`, beside those two clusters | Our own time limit ended it in its last change. Its 3,481 replies held no wrong answer, but the checker reports 20 violations, of the clients and jobs that were cut short. Killing all nodes gave 26.5 s without a status, so **the 20 s are still missed on crowded cores.** |

With the announcement left out on purpose, `MembersTest` still passed. It now has a test that fails without either half of it.

## What stays

- A leader dies in the middle of a removal and returns, and its successor dies when only the leaver has its first entry. The leaver then has the best log and must not stand, so four nodes wait for that successor. This is by reasoning, and no test has met it.
- A roster in the work store is believed, like a mark. Whoever can write there can stop the cluster, as with a mark of a later epoch.
- The last 20 changes are shown by `members list` and `history`, and each node logs them. They are not in the ledger, so no bundle has them.
