# Stalls of the log

## The follower that never caught up

Once in about 900 faults, a rolled-back node took two snapshots and no entry in 120 s. Its disk held a snapshot at index
6,620 and an empty segment from 4,080. The segment's time gave the clue: it was created 0.75 s *after* a reload, so it was
a result of the fault and not its cause.

Ratis 3.3.0 loads an open segment even if it ends before the snapshot. The next entry is of a later term, so Ratis closes
that segment, opens an empty one at 4,080, and fails to put the entry after the snapshot there. A follower's appends form one chain of
futures, and one failure fails all later ones. None of this is reported to the state machine.

Such a disk is left by a stop between taking in a snapshot and closing the segment, and by a copy of a running node. Here
Ratis had closed itself during the catch-up, probably at [its second snapshot](#two-snapshots-in-a-row). `CatchUpTest` builds each state on purpose:

| State | Before | With a reload after 30 s | Cure |
|---|---|---|---|
| The log ends before the snapshot, in an earlier term | Stuck | Cured, since a load deletes the empty segment | Delete the segments that the snapshot covers, before loading |
| The same, in the same term | Stuck | **Still stuck** after 60 s: no segment is closed | The same |
| A snapshot arrives while writes are queued | Ratis drops them, and their futures never end | **Not noticed**: the node is open and healthy, and the next failure stops all commits | Wait for the flush before the snapshot is swapped in |
| A purge is cut short | Ratis deletes the newest segment first, so a gap is left and the disk is set aside | | As in the first row |

### Tried and weighed

- **Random stress** found nothing: 100 rounds of cuts, restarts and rollbacks under writes, with a snapshot every 256 KiB.
- **The first regression test passed** on the faulty code. It wrote so much that the leader sent a newer snapshot, which
  mends the log. One large entry, which no leader purges, fails every time.
- **Turning the chain off** (`append-entries.compose.enabled`) would make a failed append harmless. By the source, an entry
  that is sent again while its first copy waits for the disk would then be acknowledged at once. So the chain stayed, until it proved to have
  [a worse form of that fault](ratis.md#a-follower-that-promised-too-much).
- **The reload stays as well**, for causes that we do not know.
  It now watches open nodes too, and a pause of the process does not count as lag.

## The node that stayed at "loading its disk"

A node with a damaged checksum file beside its only snapshot hung for over 120 s, once. The disk alone did not repeat it. We then found the gap
in such a log only after Ratis had begun to listen, and closed the server at once.

| Tried on `3abe50e`, with four live peers calling | Hung |
|---|---|
| Start and close, again and again in one JVM | 0 of 696 |
| Start and close once in a new JVM, on a busy machine | **11 of 128**, all in gRPC's `awaitTermination` |
| The same on `dbc3e9c`, with an undamaged disk, so that it listens | 0 of 98 |

gRPC 1.82 registers a connection, builds its handlers, and only then adds them to the channel. Its forceful close is a message down that
channel, and is lost if it comes in between. The peer keeps the connection, and Ratis waits for it without a limit. A warm JVM passes that
place at once, while a cold one loads the HTTP/2 classes there. Finding the gap earlier (`3ce243c`) had removed one way to a close so soon
after a start, but a full disk or a recovery is another.

`Latecomers` refuses a connection that becomes ready once the close has begun. `RatisServerTest` holds a connection at that place.
Our first guesses, a lock order and a thread that never started, were wrong.

By the source, a close can also hang in two ways that we have not seen. The log joins its cache's evictor while it holds the lock that
the evictor may be waiting for. And the thread that applies entries spins for ever if it fails during a close. Interrupting the close, or
starting a second server beside it, would leave the old one free to write to the disk and the ledger. So a `Watchdog` ends the process
with every thread's stack, and its supervisor starts it again. That costs the floor which a reload keeps, so it waits a minute.
A real node, whose write was made to block on a named pipe, exited so.

## The 29 s without a leader

A leader had been muted for 2 s, just after a pause of all nodes. No node led for 29 s, and one did as soon as a follower had reloaded.
The logs are lost, and 456 faults of those two kinds did not repeat it.

We had guessed at a leader whose heartbeats pass while it commits nothing. One that serves was already covered: its batch times out, and
it steps down. But a new leader serves only after its first entry has committed, and until then nothing watched it. `StalledLeaderTest`
builds three states:

| State | Before | Cure |
|---|---|---|
| The new leader's connection for entries stalls; heartbeats have their own | No leader until the follower reloads after 30 s, **as in the run** | After 3 s without progress it steps down and dials anew |
| A connection breaks with the acknowledgement of its first entry on it | No leader in 60 s, and no reload, since nobody is behind. Ratis resends nothing that arrived, and its heartbeats acknowledge nothing. | The answer to a heartbeat repeats the last acknowledgement |
| The thread of Ratis that commits has died | No leader in 60 s: the same thread would step down | A node that cannot step down in 5 s reloads |

The second state is what a muted node leaves when its held bytes are dropped. Of three nodes, the other follower must have been stuck too,
and its 30 s would then have begun at the pause. A failed append did that to a follower. The chain that made it last is now off, and a failed
append reloads the node at once.

Stepping down was not enough for the first state. Only that leader's log could win, and it asks for votes on the stalled connection.
The 3 s double with each term that commits nothing, since 16 MiB may need 16 s, and they do not run while a follower needs a snapshot.

## Two snapshots in a row

A snapshot from the leader deletes the one before it. If that one was still being loaded, our code then asked for its size and failed, and
Ratis closed itself. With that mended, Ratis would forget the second snapshot, since it clears its request for a load when the first
load ends. The machine now looks again after each load.

## Still open

- Which state the run of 29 s was in is inferred, and what stuck its follower is not known.
- A follower whose log grows but whose entries are not applied is noticed by nothing. We know of one way there: a snapshot that is swapped in
  between the machine's last look and Ratis's next line.
