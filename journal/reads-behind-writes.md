# Reads that wait behind the leader's writes

## The problem

At first a read passed through the log, to prove that this node still leads. So whatever held up the log held up every
`status`. Reading the code showed two such things at the target's size; a profile confirmed the first.

- **Snapshots.** Ratis writes them on the thread that applies entries. `Ledger.snapshot` had 275 of that thread's 755
  samples, and one is due each time the ledger has doubled.
- **Bulk entries.** A plan is about 60 MB and the verdicts 30 MB. Both were queued whole, and a read waited for all of it.

## What was done

`Machine.freeze` copies references only, and a `Draft` writes them on a thread of its own. Ratis is told of the snapshot
in a later call, once the file is whole. A snapshot that arrives from the leader drops the draft. Letting a leader put
off its snapshots would have been shorter, but only makes the stall rarer, and a follower that is elected in the middle
of one would still stall.

Plans and verdicts go an entry at a time, so reads pass between them. Entries of 1,000 chunks, on an overloaded machine and with slow TLS,
left progress still for 15.5 s before the first scan; with 2,000 it was 9.5 s there, and under 5 s on a quiet one.

## How far that went

There is no figure from before: that run never finished. Afterwards the 99th percentile was 320 ms (G1) and 210 ms
(Shenandoah) on a host that withheld a third of the CPU time asked for, and 75 and 64 ms on a quiet one. The goal is
50 ms, so this was a miss. By ten-second spans, the tail lay in the first listing (90 to 134 ms, on a cold JVM), around
the comparison and the verdicts (90 to 420 ms), and in the listing after a fail-over. Which part of that is the disk,
which six nodes shared, was not measured.

Suspects that the profile cleared: `Ledger.state()` under its lock, `Scheduler.tick`, and hashing scan ids, which had 141
of the loop's 1,884 samples. Two that nobody had named led the loop instead. Each poll searched the sorted queue for each
of its 24 running tasks (`Scheduler.poll`, 800 samples), and each listing reply added up all workers' slots (211 of 1,371
on another leader). Both are gone.

## Reads that leave the log alone

A read needs no entry, only proof that no later leader exists. The leader now asks its peers for the report that the
[gate](old-disks.md) already uses, and goes ahead once a majority would still take an entry from it: same epoch, same
term, and a floor that allows the term. A later leader needs a vote from that majority, and the voter then shows a later
term or, with an old disk, a later floor. No clock enters the answer. After 100 ms without a majority the leader commits
an empty entry as before, so the failure path is the old one. `check`, `release` and `cancel` always commit one.

Leases were ruled out because they rest on clocks. Ratis's read index was not tried: its proof would not be ours to
test, and the report was there. With the wait for a majority planted away, `ConfirmerTest` fails; the random fault test
of the log makes every second read this way. The model in `model/gate.pml` [covers this path](old-disks.md).

We expected this to be the whole cure. It was not: the median was 2.2 ms, and the 99th percentile 134 ms (6 cores, scans
sped up twelvefold, with a profiler attached and one heap histogram taken).

## Virtual threads in a queue

In that run most of the slow seconds matched waits of 50 to 240 ms by the HTTP server's one dispatcher, for a monitor that
virtual threads share with it. Our reading: virtual threads are not preempted, a burst of workers' JSON (a Seal is 29 MB)
fills every carrier, and whoever is next for the monitor waits at the back of that queue. Parsing and writing workers' JSON
now takes a quarter of the cores at most, and holds its permit over no socket.

The next run, without the profiler and with [less on the heap](leader-heap.md), gave 45 ms; at the usual sixfold speed, 24
and 27 ms, and 30 to 39 ms once scans began during the listing. We did not separate the three differences. At 24 times real speed on those 6 cores it is 117 ms. A second port
for workers would also work, but is one more thing to configure and to let through a firewall.
