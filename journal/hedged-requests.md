# Hedged requests, and a record of each store's waits

Written for 0.9.0. Nothing here ran on Amazon.

**Problem.** A request that fell silent was waited out for 15 s. In a fleet of six workers whose imitated store gave 1% of all requests each a 500, a reset and a body that stops, a job took 1.65 times as long.
And a work store that took 2 s for each request tripled a job without a word in `status`.

## What is built

A request that stays silent for a second, and for three times the wait that nine in ten do not exceed, is sent again on another connection. The first goes on, and whichever succeeds first counts.
Both fill one buffer, each byte from the answer that reaches it first, but only if their ETags, times, versions and ranges agree. A hedge's error is ignored, so it cannot make a file absent or changed.

| Option | Why not |
|---|---|
| A shorter timeout | It gives up slow pages and uploads that would have ended, counts against a file's attempts, and sends more to a store that queues. |
| Give up the silent request early, within a budget | It is simpler, and a download would resume at its last byte. But a store that has become slow for all would lose the work on each such request. Not built. |
| Hedge at the 95th percentile | On S3 that is about 100 ms, which a pause of the worker itself can reach. Scans read ahead, so such waits cost them little. |
| Take the patience from the slowest 1% | With 1% of stalls, the stalls would set the mark that is to find them. |
| Hedge every write | A second copy can land after a later write or deletion, and the marks of control nodes change under one name. Only writes of scratch, which is named by its content, are hedged. At first [every write without a sync was](bugs/hedged-write-undid-a-later-one.md). |

**The budget.** Twenty prompt answers pay for one hedge, and a worker saves up ten for each bucket. A throttled answer, a 503, a timeout or an answer that takes over 5 s takes all that is saved. A hedge also needs a free place under the limit on requests in flight,
and a turn under [the cap](request-cap-and-bill.md), and it waits for neither. So a store that hangs gets ten more requests from each worker, and one that throttles next to none.

## Measurements

Six one-slot workers and one control node read 1.5 GB in 4,042 files, at 4 MB/s each and with 20 ms of latency. Undisturbed runs took 77 to 79 s. Each ratio is one run, with its own seed for the faults, on four cores of a busy machine.

| Build | Clusters on the four cores | Time over the undisturbed run's |
|---|---|---|
| No hedges | 1 | 1.65 |
| One hedge a request | 2, beside a build | 1.16, 1.35 |
| Up to two, one at a time | 3 | 1.27, 1.31, 1.32 |
| **Up to two, one at a time** | **1** | **1.04, 1.08, 1.08** |

All answers were right, and the bytes read stayed at 1.00. The undisturbed run always had the cores to itself, so the middle rows also measure crowding: their listing alone took 6 to 12 s instead of 2.
They do not show what the second hedge gains by itself.

- I first allowed one hedge. But 3% of hedges meet a fault too, and their requests then waited the whole 15 s, which showed as a stall of the last scan. A hedge that fails or falls silent is now replaced once.
- In one of the three last runs a request still timed out. I did not trace it. The budget may have been empty, or both hedges may have failed.
- What remains is mostly after the scans, where requests follow each other and each stall costs its second: 10 s instead of 4.
- A body that trickles without a silence is not hedged, and neither is a write of evidence.

## The record

Each worker keeps a histogram for each bucket's reads, listings and writes, over the last 15 to 30 s. A request counts with the wait for its answer to begin, since its whole time would mostly show its size.
It first counted with its longest silence. In a trial with a slow work store, `status` then blamed both inputs too, since many downloads shared each worker's 4 MB/s, and each saw gaps of a second.
Such gaps now only raise the patience, unless a hedge overtakes the request or it times out.
Polls carry the median and the 99th percentile. The leader takes the median of each over the workers, weighted by their requests, so that one worker's network is not held against the store. That is not the fleet's exact percentile.
`status` names a bucket whose reads or writes typically wait a second, or whose slowest 1% wait five. For listings the marks are five times as high. Local folders and the control nodes' own requests are not recorded.
