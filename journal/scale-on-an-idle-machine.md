# The goals for scale, on an idle machine

## The question

The simulated full load took 260 s once, and 507 s later, when other work had overloaded the machine sixfold. Most of the other goals for scale had only been timed on such machines too.
**Which of them are really missed?** That takes one idle machine, with enough cores to give the control nodes their own.

## The answer

The machine was a VM with 32 cores of AMD family 25. In the load, the control nodes had 16 of them. Each figure is of one run, unless several are given.

| | Goal | On a busy machine | Idle |
|---|---|---|---|
| The full load with 149 damaged shards, to its last verdict | 330 s | 260 and 507 s | 248 and 241 s |
| Of that, after the last scan | 60 s | 60.6 s | **61 s,** and 63 s under a profiler |
| One `check` there | 30 s | 21 s | 18 and 17 s |
| `status` there, 99th percentile | 100 ms | 2.2 s | 8.3 s, and **341 ms** after the changes below |
| Requests to the work store | 2 million | 1.98 million | 1.97 million |
| An unchanged `verify` of 360,000 files, at 250 ms a listing request | 6 s | 5.5 to 7.0 s | 4.6 s, and then four times 3.9 s |
| List requests for 1,000 of those files, in a `check` of one of 20 shards | Under 1 | | **3.4,** and 1.1 in a `certificate` |
| `forget` of 10,000 shards | Seconds | 46 s | 7.9 s |
| A one-file repair of those shards, with `--state` | The work of one shard | | **22 s,** where the first run took 26 and an unchanged one 6.7 |

So the 507 s were no regression.

## Why `status` was slow

Percentiles for each five seconds showed two separate things.

**A read sometimes took 100 ms, even in calm spans.** That is the timeout of the [check that the node still leads](reads-behind-writes.md). After each entry, another thread uses the same check to tell the followers what is settled.
A read that came meanwhile found both peers busy, asked nobody, and waited for the timeout. The checks now take turns.

**The first half minute built a backlog of 8 s.** The compiler's thresholds had been raised for short commands, and then multiplied by four for a control node's start, so a method needed 240,000 calls to be optimised. A control node now has the JVM's own thresholds for that step.

| Change, each on top of the last | Files | 99th percentile in calm spans | The backlog lasted | To the last verdict |
|---|---|---|---|---|
| None | 120 million | 74 to 136 ms in most | 40 s | 248 s |
| Checks take turns | 30 million | 11 to 34 ms | 25 s | 97 s |
| The JVM's own thresholds | 30 million | 7 to 26 ms | 7 s | 87 s |
| The same, but still scaled for the quick compiler; mended readers | 120 million | 7 to 26 ms | 15 s, of at most 0.6 s | 241 s |

The load's readers had also carried the delay of their own start into the run, and no longer do. We did not time that apart. What is left of the miss lies in the first 15 s of a cold leader, which gets 500 reads a second beside 1,000 workers.

## What stays missed

- **The tail** is 9 s of comparing, 25 s of drilling down and 27 s of listing. A profile of the leader showed no step of more than a second. The last two wait for the 5,500 requests a second that the model gives a prefix.
- **List requests.** A store that is not Amazon's [is listed three times](work-follows-the-change.md). By arithmetic, ranges half as large again would bring one listing to 0.9 requests, and make each take 0.6 s longer. We kept the time.
- **A repair of a frozen archive** gives every shard a new manifest, because each names all of the archive's files. A live archive's manifests name only the shard's own.

## A fail-over, and the release of every shard

The sizing lacked two figures: **what do a fail-over and the release of all shards cost at full size?**

One run of `8b9a3645` with `--damaged 0 --lose --release`, on a VM of AMD family 26, lost its leader and 100 workers halfway. The new leader was scanning again after 6 s, and the last scan came after 186 s, against 178 without faults.
One request then released all 150 shards in 108 s, without the client's printing. No node passed 1.8 GB.

**`status` did worse than above.** Its 99th percentile was 1.6 s outside the fail-over, from the first ten seconds and the last of the backlog. During the fail-over the readers fell up to 11 s behind, 47 reads went unanswered, and they caught up after 17 s.
In every other span the figure was 22 ms or less.

**The lag is a backlog, and no silence.** A later run, on a machine with a load of 50 to 80, counted replies by when they came. The longest gap after the kill was 1.2 s. But the readers ask 500 times a second whatever happens, and each read counts from when it was due.

| Seconds after the kill | Before | 0 to 2 | 2 to 4 | 4 to 18 | 18 to 34 | 36 to 50 |
|---|---|---|---|---|---|---|
| Replies a second | 690 | 109 | 229 | 360 to 490 | 420 to 680 | 920 to 1,080 |

So the backlog grew by 7 s while the new leader, whose code for serving was cold, took up the job and its 900 workers. We did not separate those two loads.

That run had no unanswered read, so the 47 are explained only by reading. There are 50 readers with one request each under way, and a client gives up after 6 s without a leader's word, which is about how long that fail-over took. That fits one lost read for nearly each reader.
