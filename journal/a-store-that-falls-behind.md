# A store that falls behind

## What happened

The set of 3 billion rows and 7 million directories lay on 11 SeaweedFS servers with 16 GB of memory each. It took four attempts.

| Attempt | Tasks at once | Course |
|---|---|---|
| First job | 210 | Scanned 40 million rows a second. At 2.7 billion rows the slowest server grew to 12 GB and was killed for it. We started it again after 4 minutes. The job scanned what was left, and ended with 150 shards REFUSED and 1,954 faults. |
| Second job | 114 | At 2.7 billion rows another server, which shared its machine with a worker, stopped answering and was killed at 11 GB. |
| Resumed | 96 | That server alone took in 100 MB/s of uploads that broke off, grew to 10 GB, and filled its disk with their remains. |
| Resumed | 48 | The right answer, in 417 s. No server passed 6.8 GB. |

Before the last attempt that server also got a second disk, a limit of 512 MB on uploads under way, and a higher `GOMEMLIMIT` than
the 5 GiB that we had set. So we cannot say that fewer tasks were the cure.

The product gave no wrong verdict, named the object that it could not write, and kept its finished scans. But it buried a slow
server, and refused an input that was away for 20 s.

## Why the server grew

SeaweedFS 4.18 alone on 4 cores, driven by the product's S3 client, one run each. Memory is the peak resident size, and carries
over between loads on one server.

| Load | Settings | Memory | Requests a second |
|---|---|---|---|
| 8 PUTs of 40 MB at once | `GOGC=400`, as the run had | 2.0 GB | 7 |
| Then 512 ranged GETs of 250 KB at once | The same | 2.7 GB | 2,450 |
| 256 ranged GETs of 4 MB at once, half of them of absent objects | The same | 1.8 GB | 330 |
| **64 PUTs of 40 MB at once** | The same | **14.1 GB**, 4.4 GB of it live | 5 |
| Then 64 uploads at once, broken off after 1.5 s | The same | 14.2 GB | |
| 64 PUTs of 40 MB at once | With uploads limited to 256 MB, and `GOMEMLIMIT=8GiB` | 1.8 GB | 8 |
| 1,000 PUTs of 2 MB at once | Limited to 512 MB | 2.7 GB | 108 |
| The same | And to 48 uploads | 0.9 GB | 108 |

Uploads are the cause, and our own `GOGC` multiplied it. Every task touches every server, so all come to wait at the slowest,
each with its upload. `tools/scale/machine.py` now sets both limits, and `GOMEMLIMIT` to 40% of the machine.

**A wrong guess** was that the uniqueness checks' small reads each load a whole chunk of a large object. A ranged GET of 250 KB made
the server read 0.50 MB, which is once from its disk and once over its own loopback. Why both jobs failed just where the source
ends is still not known. Source scans are what uploads, so it may only be that a growing queue was longest there.

## Sparing a slow store

A mock on loopback answers one byte after 100 ms. Each client stands for a process, and has 192 readers and the standard time limits.
Figures are reads a second once the rate is steady, from one run each.

| The store | No bound | Halve on a 503, add one a round (`9ba4615`) | **Proportional** |
|---|---|---|---|
| Serves 200 a second from a queue, also those given up; 20 clients, 120 s | **0**, and the queue grows past 8,800 | Not run | 199, with a queue of about 1,000 |
| Serves 400 at once, and answers 503 to the rest; 20 clients, 30 s | 3,970; 1,561 reads failed | 3,860; none failed | 3,870; 22 failed |
| Answers 503 to one request in ten, at random; 1 client | 1,650 | **73** | 1,620 |
| Healthy; 1 client | 1,900 | 1,900 | 1,900 |

Once a queue is longer than the 15 s for which a request waits, every answer goes to a client that has left. So the bound falls
on answers that take over 5 s, before anything is wasted. A process starts unbounded, since a slow start would cost every small job. Its first
burst can therefore still time out, and the queueing store took 40 s to reach its full rate.

TCP's rule takes any error for congestion, and a stray 503 is none. The chosen rule takes half a request off for each bad answer and adds
an eighth for each good one, so it settles where one in five is bad. Its price is a slower descent from 1,020: hence, we think, the 22 failed reads.

We accepted that price, and should not have. `OverloadTest`, with 400 readers and a store that takes 16, then failed in a run of the
whole suite, and in 3 of 20 repeats. Wearing the bound down from 1,020 to the 400 in use took 1,240 refusals that held nobody back, and
each cost a read one of its ten attempts. Now 16 more refusals than the good answers make up for drop the unused part at once, as a late
answer already did. The unchanged test then passed 40 times of 40, with about 1,400 refusals in place of up to 3,000, and in 4.4 to
5.4 s in place of 5.3 s and more. The table above was not measured again. Dropping on the first 503 was not built: one stray error
would cut a quiet process to 8.

`benchmark.py s3 --scale 0.1` on 8 cores, two rounds of three runs: with 100 ms a request, medians of 11.6 and 11.9 s against 11.3
and 12.1 s before.

## Waiting for a store that is down

| Option | Why not, or why |
|---|---|
| More attempts | Each bad file would take minutes too, and `status` would say nothing meanwhile. |
| Judge by the kind of error | A proxy answers 502 or 503 for a dead server, and one bad object can reset its connection. |
| Judge by whether other reads succeed | With one of many servers down, most do. |
| **Probe with a listing** | It needs no file and no new right, and a listing that involves every server fails with any one. |

Only the last was built. A failed probe at any time during a request's attempts clears the file, since a server that has just started may list
before it can serve. The task then stalls and starts again from its first file, so nothing half read is kept and each read is pinned as before.

With one worker and 40 million rows in SeaweedFS:

| Fault during the scan | Before | Now |
|---|---|---|
| Killed for 90 s | One of two shards REFUSED | The right answer; the cause shown after about 20 s |
| Paused for 180 s | Not run | The right answer; the cause shown after about 150 s |

What failed on the way:

- Probing after a request's first failure. Against a proxy that breaks every second request the probe took each good turn.
- The listing of a `check` waited for 10 minutes too, with its caller's request open. The gate now answers once the listing has stalled.
- The cause was shown for 3 s after each stall, and against a silent store stalls are far apart. It now stays until a task ends.

What stays, known from reading the code:

- A worker that starts during an outage and is first handed a listing takes the endpoint for mistyped, and the run is refused.
- Each process times the 10 minutes for itself. A few stalled tasks that hop among many workers may never reach the limit.
- The gate reads the manifest before it lists, so it still waits without a limit for a work store that is down.
