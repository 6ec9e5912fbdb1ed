# Sending snapshots without filling the heap

## The problem

In a fault run (seed 605, at `62ce9e4`) the leader was paused, and its successor ran out of a 512 MB heap 18 s later. With one node of
three paused and one dead, nothing answered. No answer was wrong. The same load holds about 50 MB, and pausing leaders under it again
and again did not bring the failure back.

The stack pointed at a listing, and replies were prompt until the last second. We suspected a loop among the new listing code, which was
wrong: that thread was only the first to find the heap full. Ratis's source had the cause.

- It sets a timer for each chunk of a snapshot that it sends, and the timer holds the chunk, answered or not. It runs for 3 s times the
  eight chunks that may be in flight.
- A follower that is away while the log is purged needs a snapshot. Once its connection fails at once, it is tried every 100 ms. That
  rate is our own setting, made so that a returning follower is not kept waiting.
- So a snapshot of 3 MB costs 30 MB a second, for 24 s.

It took a long run to meet it. A smaller snapshot fits the heap. One of more than eight chunks makes the sender wait for answers that never
come, so that it tries only every 24 s. That is a second fault: a follower that returned waited for the rest of those 24 s. By the same
timers, a snapshot that does arrive stays in the leader's heap for 24 s, and at the full target it has hundreds of MB.

## Options

Only the last two were built, together.

| Option | Why not, or why |
|---|---|
| Ratis's own pause between tries, of up to 5 s | Every returning follower waits, and a large snapshot is still held. |
| A short timer | It also ends a transfer that is only slow. |
| Limit the rate of sending | The heap then sets how fast a node catches up. |
| Chunks that are slices of the mapped file | Mappings go only with a collection, and a deleted snapshot keeps its disk until then. |
| **A few buffers, used in turn** | The timers hold only references. A buffer is used again after its chunk was answered or its attempt has ended, and the follower checks the file's MD5 all the same. |
| **Three chunks in flight** | The timer, and so the wait after a failed attempt, falls to 9 s. Each chunk still has 3 s. |

## Figures

Three nodes in one process on four cores, as in `SnapshotSenderTest`.

| | Before | After |
|---|---|---|
| Heap gained in 5 s with a dead follower and a 3 MiB snapshot | 79 MiB alone; 135 in one of three repeats, while earlier timers ran out in the others | 4, -1, -4 MiB |
| A follower that needs 64 MiB has caught up | 19.4, 19.5, 19.9 s | 2.3, 7.2, 5.2 s |

The run that failed left no heap dump, so that this was its cause is inferred: its snapshot had 3 MB, and the rate fits.
A dead follower still costs the leader up to 30 MB a second of reading from the page cache.

## A second reading

By a model that had not written the change.

- **Buffers.** A buffer's turn comes again only after its chunk was answered, or its attempt was cancelled. Ratis turns gRPC's retries
  off. At most a cancelled call could still read one. The digest is the file's own, from when it was written, and the follower checks it
  twice: on what arrived, and on the file before it loads it.
- **The timer.** The least rate stays 1 MiB in 3 s. What changed is the longest single stall, from 24 s to 9. The follower's flush after the
  last chunk has no timer, since the stream is closed by then.
- **The transport** differs from Ratis's only in the sender that it makes.

Three nodes in one process, on four busy cores, one run each. Each follower ended equal to its leader.

| Snapshot and link | Caught up | Parts on the follower's disk |
|---|---|---|
| 24 MiB at 1 MiB/s | 26 s | |
| 48 MiB at 1 MiB/s | 86 s, since `Lag` ended the first transfer | |
| 8 MiB at 512 and at 256 KiB/s | 21 s, 71 s | |
| 24 MiB at 4 MiB/s, reset every 4 s for 100 s | 104 s | 109 MiB seen, dropped at each reload |
| The same, frozen for 12 s of every 15 for 60 s | 65 s | 15 MiB stayed |

## Other memory while a peer is away

Real processes with heaps of 512 MB, under entries of 200 KB. Heap is after a collection.

| Case | The leader, or the node that was asked |
|---|---|
| A follower paused for 60 to 90 s, then dead for 60, with snapshots of 0.2, 2.2 and 5.4 MiB | Level: heap 39 to 65 MiB, direct 27 to 36 MiB, under 130 files |
| A follower cut off for 150 s (one process) | Direct level. Heap 60 to 76 MiB, and 59 once it was back; the cause was not sought. |
| 1,000 clients that leave before the answer; a worker paused, then the other dead | Level |
| A follower that passes requests on while both others are paused | Level at 67 to 86 waiting requests, each given up after 6 s |
| No worker, and clients that leave a `check` | Each holds a connection until a worker is back, and on a follower that passed it on also a thread. 330 of them cost about 30 MiB. All were freed. |
| **The leader paused** | **Its successor's direct memory grew by all that it committed: from 27 to 417 MiB in under six minutes.** |

Ratis keeps two connections to a follower, for entries and for heartbeats. The successor had opened the first to ask for a vote, and
cannot open the second. After a handshake's 10 s that one fails ten times a second. Each time Ratis starts new streams on both, and never
closes the old one with its entries. A histogram showed 513 streams.

It happened in three runs of six. In the other three the writes were so fast that a snapshot fell due about 10 s into the pause, which
we take to be why: a sender that waits for a snapshot's answer starts no streams. In the longest run the leader stepped down at 417 MiB, one
write failed, and the third node led a second later. With direct memory limited to 96 MiB, the leader sat at the limit for a minute and no write failed.

A leader now replaces its connections to a follower once in each absence: when that follower answers no question, and has answered Ratis
nothing for 10 s. Doing so at the first unanswered question, or again and again, could keep a snapshot on a slow link from ever arriving.
`SilentPeerTest` gained 74 MiB for 80 written before the change, and passes its bound of 32 after it. Real processes stayed at 29 MiB
while the old build beside them reached its limit.
