# The silences of 6 to 10 s

## The problem

Three fault runs on an overloaded machine had [no answer for 6 to 10 s](fault-runs.md#still-open) after harm to a minority.
The suspect was our hanging up on a silent follower. That guess was wrong, as far as these runs show.

## Making it happen

Three control nodes were pinned to two cores together with 8, 14 or 24 busy loops, on a machine that other work also kept
busy. A script paused the leader for 12 to 14 s (4 s without loops), woke it, and asked every node for an answer each 50 ms. The builds had no
class-data archive. Ratis's own log was on for the runs with 8 and 24 loops. It showed two causes.

1. **Ratis's election timeout never backs off.** With 24 loops a vote took longer than the 400 to 600 ms that a candidate
   waits. The voter granted it, the answer came late, and the candidate tried the next term: eight terms in a row, for
   14 s. Our fence made each vote slower, since the voter first asks the candidate for its floor.
2. **A node's first term as leader runs cold code.** It won, was not heard by its follower for seconds, and
   stepped down for lack of heartbeats. We infer that it was loading classes; it was not profiled. With 14 loops, every gap over 4 s was a node's first time as leader, and each
   of them lost a term. The logs of the original runs are gone, so that these were their causes too is an inference.

## Options

Seconds without an answer after each pause of the leader, in order. A value of 14 means the whole pause.

| | 24 loops | 14 loops | No loops |
|---|---|---|---|
| Before | 14, 14, 14, 14, 14, 3.0, 5.1, 3.9 | 7.9, 6.6, 2.5, 1.7, 2.8, 1.7, 2.2, 1.5 | |
| **The candidate's floor is asked for once a connection, and a new leader commits one entry fewer** | 14, 5.7, 12.3, 9.1, 3.5, 6.3 | 9.3, 2.0, 6.1, 1.5, 1.5, 2.1, 1.4, 2.0 | median 0.7, worst 1.1 |
| The same, with a timeout of 400 to 1,000 ms | 14, 7.2, 4.0, 2.9, 10.6, 4.6 | 10.1, 2.3, 2.5, 1.8, 3.6, 1.6, 1.4, 2.2 | median 0.9, worst 1.4 |

With 24 loops, a silence of over 5 s also followed the waking in six rounds of eight before, in one of six after, and in two
of six with the longer timeout. These are single runs under a varying load, and the two changes of the second line were not
measured apart. They help against the first cause and not against the second. The longer timeout, a setting of one line,
showed no clear gain and slows every ordinary fail-over, so it was not kept.

## Left open at first

Timeouts that double after each failed election would cure both causes. Ratis fixes them when a server starts, so we would have
to reload it, on a machine that is already overloaded, or patch it. Training the control node's JVM on a fail-over would
shorten the second. Until then, control nodes need cores of their own: with 8 loops, the worst of eight gaps was 3.6 s.

## A second look

The same set-up, with 14 loops, on a host whose load was 50 to 140. Each loop needs a session of its own: the kernel shares cores by session first, and 24 loops in one session left every fail-over under 2 s.

**The second cause is now measured.** With `-Xlog:class+load`, a node's first term as leader loads 480 classes in 0.33 s on free cores. About 220 are lambdas, most of them Ratis's. With an eighth of a core, that is
the silence. Control nodes had been starting with the clients' class archive, which has none of Ratis.

Seconds without an answer after each of four pauses of the leader, in three runs that took turns on the cores. A value of 12 is the whole pause.

| | First run | Second run | Third run |
|---|---|---|---|
| The clients' archive | 12, 11.1, 3.7, 1.6 | 10.8, 3.5, 2.3, 2.0 | 10.9, 2.9, 1.9, 1.8 |
| **An archive from three nodes in one process (`ControlWarmUp`)** | 6.3, 6.7, 1.7, 1.8 | 2.1, 1.9, 2.1, 2.0 | 6.2, 2.3, 3.2, 1.8 |
| The same, and timeouts of eight round trips, up to four times the usual (`d1dd37e`) | 11.4, 5.7, 4.1, 2.7 | 12, 5.5, 3.9, 3.3 | 9.3, 3.5, 4.0, 3.9 |

After the waking, the first line had gaps of 4.2 and 8.1 s, and the others none over 1.1 s.

We expected most from the growing timeouts, which replaced a private field of Ratis. No running leader was deposed in their five runs, two of them without any archive, against one or more in six of the eight others. But a follower then waits four times as long
to notice a dead leader, and each refused vote costs as much. They were removed.

The archive costs 52 MB and one more run in each build. A first fail-over on starved cores can still take 6 s, and in each of those runs one running leader was deposed.

The election at 73 s of [a clean load run](reading-once.md) was not looked into, for want of free cores. The host's load was 60 to 100, and [a starved collector](leader-heap.md#the-margin-at-the-end-of-the-first-listing) has cost a term before; that is only a guess.
