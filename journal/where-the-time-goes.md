# Where the time goes

## The question

One computer has 32 cores, and the largest real run had 96 workers. The simulated load has 1,000, but no real task, store or tail.
**On the target's number of machines, in which phases do they wait, for what, and why are the last ones last?**

The target is 256 workers of eight cores. The largest cluster on offer has 2,048 cores, which makes 253 workers and three control nodes.
**The data is a tenth of the target's.** All of it would take 1,200 core-hours for the workers alone, which is more than the budget, and 19 TB of scratch, on disks that hold 6.

## The run on 253 workers

It ran once, on `1bc0cf70` with the fix of [the stalled drill-down](bugs/drill-down-stalls-a-large-fleet.md), without faults. 199.7 billion rows a side lay in 12.2 million files and 62 TB, and
135 of 150 shards were damaged. The answer was exact: 126,254 keys. The machines were AMD family 26 with AVX-512. Each also ran its input's test store, 30 ms late, and a 253rd of the work store.
Traffic passes through tunnels that use the machines' cores.

| | Seconds | How it is counted |
|---|---|---|
| **The job** | **552** | From the start of `verify` to its end |
| **The limit** | **about 130** | Decompression and SHA-256 alone, on all 2,024 cores. The workers used 452,565 CPU s. By `perf` on six of them, 47.5% was decompression. SHA-256 is taken as 10%, from [an earlier profile](twenty-billion-rows.md). |
| Today's code on cores that never wait | 224 | 452,565 CPU s over 2,024 cores |
| The same beside this test's stores, tunnels and stolen time | 331 | The machines were 60% busy. |

So the job took **4.2 times the limit.** Of those 552 s, a fifth went to the test's own stores, and two fifths to waiting.

`scripts/scale-report` made the tables from each machine's timeline. Times are seconds from the start. A machine has finished a phase when its last task of that kind has ended, and phases overlap.

| Phase | Machines | Tasks | Began | Half | 90% | Last | Tail | A task: typical; slowest 1% |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| List | 193 | 4,454 | 4.5 | 19.2 | 21.1 | 24.6 | 3.5 | 0.5; 2.8 |
| Scan | 253 | 28,328 | 7.6 | 305.3 | 312.2 | 368.8 | 56.6 | 39.7; 243.6 |
| Check keys | 249 | 1,234 | 235.1 | 336.3 | 386.4 | 431.1 | 44.7 | 31.1; 68.4 |
| Add up and compare | 193 | 423 | 235.1 | 329.5 | 365.5 | 431.2 | 65.6 | 1.0; 11.1 |
| Seek twins | 25 | 25 | 431.9 | 508.9 | 518.9 | 537.1 | 18.2 | 76.8; 105.2 |
| Read again | 253 | 10,467 | 431.9 | 471.8 | 484.6 | 516.6 | 31.9 | 11.3; 49.3 |
| Join | 94 | 135 | 486.0 | 487.5 | 498.9 | 517.3 | 18.4 | 1.0; 1.8 |
| List again | 253 | 1,200 | 517.6 | 538.6 | 538.9 | 540.5 | 1.6 | 1.2; 2.3 |

The shares are of all workers' cores, from a phase's first task to its 90%. CPU time comes from `/proc`, once a second. Sending is the worker's own kernel time, 12% of what it computes, and "Network and the rest".
An idle core counts as waiting for a task if the worker held fewer tasks than cores. Other idle time is divided between the two stores by their open requests.

| Cores, up to the 90% | Worker computes | Input's store | Work store | Network and the rest | Stolen | Disk | Waits for a task | Waits for work store | Waits for input |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| List | 43% | 5% | 2% | 2% | 4% | 0% | 40% | 0% | 2% |
| Scan | 71% | 10% | 5% | 6% | 4% | 0% | 3% | 0% | 1% |
| Check keys | 33% | 5% | 5% | 7% | 4% | 0% | 44% | 1% | 1% |
| Add up and compare | 38% | 6% | 6% | 8% | 4% | 0% | 37% | 1% | 1% |
| Seek twins | 5% | 1% | 7% | 9% | 9% | 0% | 51% | 14% | 3% |
| Read again | 7% | 2% | 9% | 12% | 10% | 0% | 29% | 24% | 5% |
| Join | 1% | 0% | 6% | 3% | 7% | 0% | 82% | 0% | 0% |
| List again | 1% | 1% | 1% | 3% | 3% | 0% | 91% | 0% | 1% |
| Whole job | 40% | 6% | 4% | 6% | 4% | 0% | 36% | 2% | 1% |

The work store's requests are timed at the worker's router, and the input's in its store, so both include the time that a busy worker takes to read the body.

| Request | Count | Typical, ms | Slowest 1%, ms |
| --- | --- | --- | --- |
| DELETE, work store | 33,841 | 6 | 52 |
| GET, input | 13,693,521 | 36 | 426 |
| GET, work store | 2,042,004 | 10 | 3,814 |
| HEAD, input | 763,408 | 30 | 43 |
| LIST, input | 53,319 | 39 | 77 |
| LIST, work store | 950 | 58 | 265 |
| PUT, work store | 130,116 | 36 | 5,077 |
| `status` | 1,471 | 30 | 114 |

The leader used 0.6 cores on average and 3.8 at most, so it was no limit.

## Why the last ones were last

Nine machines in ten had finished scanning at 312 s. **The other 240 s were four tails, one after another.**

| Tail | Ended | Cause | Cure |
|---|---|---|---|
| Scans | 369 | A slower machine, with too much work. It lost 2.8 of its 8 cores to its host, and had taken some 18 scans of 6.4 GB in the first 15 s. Three scans shared each core, so they all ended together, after 330 to 360 s. Copies began only when the queue was empty, and took 55 s. | A worker takes only as many scans as keep its cores busy. |
| Checks of keys | 431 | More work, after waiting for others. Eight checks, which we take for the largest shard's, could begin only after its last scan. Each took about 40 CPU s and 55 s in all, with about one request open, because one run's part filled its window. | There are 16 checks, so each has half the work, and holds several runs' parts. |
| Second reads | 517 | The work store. They read 1.7 TB of key indexes, at about 50 GB/s. The last 47 of 10,467 tasks had some 400 requests open while the machines were idle, and a few store machines were losing over half their cores. We did not record which store held those requests. | None yet |
| Twins | 537 | More work. Each of 25 searches parsed the archive's whole manifest several times, which grows as the square of the files. Clean shards waited for that too. Only a store other than Amazon's needs this search. | The searches share screens, which hold eight bytes of each file's SHA-256. They parse only the pages that may hold a twin. |

### Options for the scans

| Option | Outcome |
|---|---|
| Cut the source into smaller chunks | Reasoned. Scans begin during the listing, before the job's size is known, and [that has failed before](scaling-out.md#the-finer-rule-was-removed). |
| Let a worker's oldest scans run first | Reasoned. Its last ones would end no sooner. |
| Copy stragglers earlier | Reasoned. The slow machine took 1.8 times as long, which no threshold tells from a large chunk in time, and copies cost reads. |
| A fixed 1.5 scans a core | Reasoned. Tiny files and slow stores need the three. |
| **A limit that follows how many scans could run** | Built, as `ScanLimit`. The worker samples its scans' threads, and aims at 1.4 runnable ones a core. |

## After the cures, on 32 workers

**Do the tails shrink, and does a worker with fewer scans stay busy?** A tail needs machines of unequal speed, and chunks of the full size. 32 workers with an eighth of the rows and 19 shards have both.
The first run had taken three quarters of the budget, so 253 workers were out of reach. Each build ran once, on the same machines, the new one (`dc4a9a14`) first. They were AMD family 25 with AVX-512, and slower than the first run's.
Both gave exactly the 16,237 keys.

| 24.9 billion rows a side | Before | After |
|---|---|---|
| **The job** | **471 s** | **438 s** |
| The limit, counted as above from the old build's profile | 145 s | 145 s |
| Clean shards had their verdicts | 464 s | 403 s |
| Scans: 90%; tail | 351; 24 s | 364; 5 s |
| From the scans' 90% to the last comparison | 70 s | 14 s |
| Seeking twins | 41 s | 19 s |
| Second reads | 45 s | **56 s** |
| Cores waiting for a task, in the whole job | 15% | 10% |
| Source rows for each CPU second of the workers | 370,000 | 372,000 |

The scans' 90% comes later, because the checks of keys now run among them. The three cures were not timed apart, but each has its own row. The new build also has
[the inflater in lanes](inflate-in-lanes.md), **which gained nothing here,** although `perf` shows that it ran. The second reads did not change, so their 11 s show how much one run varies.

The new build's tables:

| Phase | Machines | Tasks | Began | Half | 90% | Last | Tail | A task: typical; slowest 1% |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| List | 32 | 596 | 3.2 | 20.5 | 21.2 | 22.4 | 1.2 | 0.5; 3.9 |
| Scan | 32 | 6,396 | 5.9 | 359.7 | 363.7 | 368.8 | 5.0 | 17.3; 167.5 |
| Check keys | 30 | 306 | 131.8 | 368.1 | 371.7 | 377.6 | 5.9 | 30.9; 50.7 |
| Add up and compare | 28 | 118 | 131.3 | 370.6 | 370.8 | 377.7 | 6.9 | 0.8; 4.7 |
| Seek twins | 14 | 18 | 377.9 | 387.8 | 392.5 | 396.4 | 3.9 | 4.6; 12.4 |
| Read again | 32 | 5,012 | 377.9 | 416.4 | 429.6 | 434.0 | 4.4 | 1.6; 31.5 |
| Join | 12 | 17 | 416.9 | 420.2 | 434.5 | 434.6 | 0.2 | 0.7; 3.5 |
| List again | 32 | 304 | 400.6 | 435.5 | 435.7 | 436.1 | 0.4 | 0.8; 1.9 |

| Cores, up to the 90% | Worker computes | Input's store | Work store | Network and the rest | Stolen | Disk | Waits for a task | Waits for work store | Waits for input |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| List | 60% | 8% | 6% | 2% | 5% | 0% | 14% | 2% | 3% |
| Scan | 72% | 12% | 5% | 4% | 5% | 0% | 1% | 0% | 1% |
| Check keys | 67% | 11% | 6% | 5% | 5% | 0% | 4% | 0% | 1% |
| Add up and compare | 67% | 11% | 6% | 5% | 5% | 0% | 3% | 0% | 1% |
| Seek twins | 15% | 4% | 19% | 19% | 15% | 0% | 0% | 25% | 3% |
| Read again | 9% | 4% | 10% | 10% | 11% | 0% | 34% | 18% | 5% |
| Join | 1% | 0% | 2% | 2% | 4% | 0% | 89% | 1% | 1% |
| List again | 3% | 2% | 4% | 4% | 6% | 0% | 65% | 11% | 5% |
| Whole job | 60% | 10% | 6% | 5% | 6% | 0% | 10% | 2% | 2% |

## What stands in the way now

The job takes three times the limit. Its 438 s divide as follows.

| Share | Cause | What could be done |
|---|---|---|
| 33% | Decompression and SHA-256, which are the limit | Faster decoders lower the limit itself. |
| 27% | The worker's other work: hashes, indexes, decoding, TLS and the kernel | Each of these is a small part, so each gain would be too. |
| 27% | The test's stores, tunnels and stolen time | Real S3 takes none of the workers' cores. |
| 14% | Waiting, most of it in the drill-down | See below. |

The drill-down reads every key index, 9 bytes a row, to find a thousand keys a shard. Point reads would cost as much, since each of a shard's runs would need a request for each key. Storing the first three
bytes of each fingerprint apart from the rest would halve the source's part, which is three quarters of all. It needs a new layout of the runs, and was not built.

## What the first run cost

It took 740 core-hours, of which the job was 314. Starting took 94, and copying 724 MB to all machines 154. The copy failed on two machines, and starting those late cost over 100 more.
So look at every machine's answer before waiting, and carry less.

## With faults, to the releases

Scans now make checkpoints, gates store tallies and ask for twins through screens, and requests are hedged. None of that has met a fail-over on real machines.
**Does the job still end unaided with the exact answer if the leader and a tenth of the workers die halfway, and do its repair and its releases work?** The same 32 workers can say.

**Yes.** `3fb08816` ran once, on other machines of family 25. It lost its leader and three workers after about 220 s, named exactly the 16,237 keys, and took 467 s. Hosts differ, so the 438 s above are no fair baseline.
It fetched 1.030 times the stored bytes, and made 384,000 rows a CPU second. After the repair, `verify` took 31 s, the 19 certificates 20 s, one `check` 13 s, and the release of 761,408 files 95 s.
`status` took 43 ms typically, and 171 ms at the slowest 1%. The three dead workers count as waiting for a task.

| Phase | Machines | Tasks | Began | Half | 90% | Last | Tail | A task: typical; slowest 1% |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| List | 31 | 596 | 5.2 | 21.1 | 22.0 | 22.4 | 0.4 | 0.5; 3.2 |
| Scan | 32 | 6,866 | 7.5 | 357.0 | 360.5 | 363.1 | 2.6 | 13.8; 144.2 |
| Check keys | 30 | 306 | 152.9 | 368.5 | 372.1 | 373.8 | 1.8 | 27.8; 52.1 |
| Add up and compare | 28 | 118 | 152.6 | 365.9 | 372.0 | 374.0 | 2.0 | 1.1; 4.0 |
| Seek twins | 16 | 18 | 374.5 | 408.9 | 415.8 | 417.8 | 2.0 | 5.2; 9.5 |
| Read again | 29 | 5,302 | 374.5 | 426.7 | 456.9 | 461.8 | 4.9 | 1.1; 29.6 |
| Join | 13 | 17 | 435.8 | 447.3 | 462.2 | 462.3 | 0.1 | 0.6; 4.9 |
| List again | 29 | 304 | 418.0 | 463.3 | 463.5 | 463.8 | 0.4 | 0.7; 1.3 |

| Cores, up to the 90% | Worker computes | Input's store | Work store | Network and the rest | Stolen | Disk | Waits for a task | Waits for work store | Waits for input |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| List | 60% | 8% | 6% | 2% | 5% | 0% | 14% | 1% | 5% |
| Scan | 70% | 11% | 5% | 4% | 4% | 0% | 4% | 0% | 1% |
| Check keys | 63% | 11% | 6% | 5% | 4% | 0% | 10% | 0% | 1% |
| Add up and compare | 63% | 11% | 6% | 5% | 4% | 0% | 10% | 0% | 1% |
| Seek twins | 11% | 4% | 11% | 12% | 8% | 0% | 16% | 33% | 5% |
| Read again | 6% | 2% | 6% | 7% | 6% | 0% | 47% | 23% | 3% |
| Join | 1% | 0% | 2% | 2% | 3% | 0% | 87% | 4% | 1% |
| List again | 1% | 0% | 2% | 2% | 3% | 0% | 80% | 10% | 1% |
| Whole job | 54% | 9% | 5% | 4% | 4% | 0% | 17% | 4% | 1% |

**The drill-down is now the largest tail.** It took 87 s, although nine in ten of its tasks had ended within about 30. For the rest, nearly every task that was left had one request open to the work store, and the
machines were idle. A second read fetches its index one piece after another, so one slow store sets its pace, and a copy or a hedge goes to the same store. Amazon may not behave so. The next things to try are to
fetch several pieces at once, and the smaller index above. The searches for twins also began late, because one screen took so long that only its copy ended it, after 32 s.

Both were then tried: see [the locator](locating-keys.md), and [the next run](spot-fleet-run.md#the-drill-down), whose drill-down took 27 s.

## The simulated load

`scripts/control-plane-load --damaged 149 --checks 1` ran once on the same build, on an idle machine. The last verdict came after 240 s, against 238 s in 0.8.0. The 16 checks of keys raised the work store's requests from 2.0 to 2.4 million.
`status` took 7 ms at the median and 6.9 s at the 99th percentile, against 3 ms and 2.5 s. In an earlier run that day, on a busy machine, every slow answer fell into the leader's first 45 s, and the 99th percentile of each later
five seconds stayed under 65 ms. So the cost is a cold leader that cannot serve 500 reads a second. Requests for the same status that wait together could share one answer, which was not built.

`23bacce8` ran it once on another quiet machine, with [shared answers](shared-status.md), the locator, and a gate that asks each archive file for its key.

| | `3fb08816` | `23bacce8` |
|---|---|---|
| The last scan; the last clean verdict; the last verdict | 177; 239; 240 s | 177; 263; **289 s** |
| Requests to the work store | 2.4 million | 2.8 million |
| `check` of one shard | 17 s | **52 s** |
| `status`: median; 99th percentile; worst | 7; 6,877; 7,168 ms | 17; **47**; 1,913 ms |
| Busiest node, mean cores | 4.1 | 1.8 |

The goal of 250 ms for `status` is met without a fail-over. The load now charges the gate's request for each archive file, which probably explains the `check`. **The later verdicts are a regression, and are not traced.**
That build still ran its first lookups and its first join twice, and the locator trades bytes for requests, which this load limits by prefix.

### The later verdicts, traced

`82025159` ran once more on an idle machine, and took 293 s. Two runs on a busy one, where the leader and the simulated workers mostly wait, then showed two causes.

| Seconds, one run each | Before | With the longer wait |
|---|---|---|
| The drill-down began | 197 | 191 |
| The next listing began | 241 | 247 |
| Listings in the run | 3 | 2 |
| From the drill-down's start to the last verdict | 105 | **85** |
| The last verdict | 302 | **276** |

**A third listing cost 20 s, and is gone.** Clean shards waited for the drill-down as long as the first listing had taken. That ran out some seconds before its end, so their own listing held up the one that all other shards needed.
They now wait that long again if most of the drill-down's tasks have ended. A fixed longer wait would have delayed them beside every long drill-down.

**The locator costs the other 30 s, and stays.** Its lookups are 166,000 requests, and the load gives the whole work store one prefix of 5,500 a second. The second reads make 683,000 more, but the load speeds those up sixfold, as it did all of the old search.
So on one prefix and at life's speed, the drill-down of the target would take 2.6 minutes, against about 1.5 before. The load limits no network, so it does not charge the 12 TB of source indexes that the locator spares.
On real machines, whose stores limit bytes and not requests, [the drill-down fell from 45–87 s to 27](spot-fleet-run.md#the-drill-down). Which holds on Amazon depends on whether it has split the prefix by then, and we could not try that.

On an idle machine, `a8969c64` reached its last scan after 176 s and its last verdict after **265 s,** against 238 s in 0.8.0. `status` took 35 ms at the 99th percentile, and a `check` 52 s.
