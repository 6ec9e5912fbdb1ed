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
