# The leader's heap at 120 million files

## The problem

The first full-size run of `scripts/control-plane-load`, on a machine that other work overloaded fourfold, changed its
leader four times in 245 s and was stopped without a verdict. The heap was 1,400 MB under G1. The collector's log showed
full collections of 0.5 to 0.9 s, and a follower calls an election after 0.4 to 0.6 s. (One of the four changes was
our own doing: a heap histogram.) Each new leader listed everything again, which took 26 s.

A histogram of the leader in mid-scan had 3.2 million strings in 586 MB, and 489,000 spans for 152,000 chunks: the plan,
the scan's result, the listing and the worker's report each bring their own copy of two paths and a hash. The rest was
[replies in flight](large-task-descriptions.md).

## What was tried

All but the first with string deduplication and compact object headers.

| Collector and heap | Machine | Outcome |
|---|---|---|
| G1, 1,400 MB | Overloaded | As above |
| ZGC, 1,400 MB | Overloaded | Without compressed pointers the heap stayed 83 to 98% full. 13,890 allocation stalls of up to 0.75 s, and one lost leadership. |
| G1, 1,500 MB, a pause goal of 25 ms | 16 cores, a busy host | No leader lost. 11 s of pauses in all, the longest 348 ms. 2.07 GB resident. |
| Generational Shenandoah, 1,500 MB | The same | Longest pause 15 ms. 2.24 GB resident. |
| The same with 1,300 MB, four malloc arenas and native trimming | 16 cores, a quiet host | 1.80 and 1.85 GB resident. One pause of 0.73 s in two runs, the others under 14 ms. |

The last became the systemd unit's. We had taken ZGC for the obvious choice; at this heap size its wider pointers cost more
than its short pauses save. One more ZGC run was void: it inherited the local cluster's C1-only flag, under which TLS
has no AES instructions.

## One copy of each span

We first thought an interning table not worth 20 MB a set of chunks. A histogram in mid-scan then showed 412,000 spans
and 2.7 million strings, and 650 to 1,000 MB were in use after young collections. Jackson now interns each span that it
parses, weakly, and 560 to 900 MB were. Resident memory did not fall, since the collector touches its whole heap; what
grew is the room in it.

## The long pause was no lack of room

With scans sped up 24 times, a leader lost its term to a full collection of 0.82 s. The log had the cause: an array of
4.3 MB found no adjacent free regions, with 174 MB free and only 627 MB live. A batch of results was cut at 4 MB, which
fits that size. The earlier pause of 0.73 s may have been the same; its log is gone.

Batches are now cut at 1 MB, regions have 4 MB so that such an array is an ordinary object, and a collection begins with
15% free instead of 10%. The same run then had no pause over 12 ms. That is one run, with three changes at once. A Seal of
29 MB still needs adjacent regions, 8 of them.

## The margin at the end of the first listing

On a 32-core host with a load of 50 to 70, a leader lost its term 4 s after its first listing, with no log of its collector. In a
second run, with that log, it had degenerated collections of 166 and 310 ms at the same moment. Then it plans 75,000 chunks and asks for
152,000 scans, and the concurrent collector did not get the cores to keep up.

We suspected the [map of tasks under way](early-scans.md). But a histogram had 567 MB live, about 8 MB of them that map and its futures, and
`1098d63` had as much in use after young collections on the same host: 690 to 890 MB, against 720 to 940. It had no such pause in its one
run. One future for each task was removed. The heap was left at 1,300 MB, so a leader that is starved of cores can still lose a term there.

## Many jobs do not suit a generational collector

A run of [a hundred jobs](a-hundred-jobs.md) changed its leader nine times, and kept no log of the collector. Its last change came with the load's own heap histogram. In most of the others the old leader noticed its loss late, by up to 2 s, as a paused process does.

With that log, the same run lost its leader after six minutes, to a full collection of 1.4 s that took the heap from 2,002 to 662 MB. So the jobs did fit. But a job's chunks live for minutes, which is long enough to be promoted,
and then die together. On a machine that was short of cores, young collections ran back to back, and each marking of the old generation got a tenth of a second between two of them. The old garbage stayed, and an array of 7 MB found no room.

| Shenandoah, 2 GB, at a load of 70 to 110 on 14 cores | Longest pause | Changes of leader |
|---|---|---|
| Generational, two concurrent threads | 1,379 ms | One in seven minutes, after which we stopped it |
| **One generation, four concurrent threads** | 41 ms | None until all hundred jobs were verified, in eight minutes |

That is one run of each, and we did not try the two flags apart. We left the election timeout alone, since a longer one would delay every real fail-over.
