# Dying workers, and 2,000 shards, on many machines

## The questions

One machine cannot answer these. Its workers share their cores, so a dead one's go to the others, its chunks are small, and its work store is one process.

1. **Has the drill-down's tail gone,** now that it reads ahead and uses a locator? It was [45 to 87 s](where-the-time-goes.md#what-stands-in-the-way-now), and needs shards of over 134 million rows and stores of unequal speed.
2. **Does a job on workers that live ten minutes on average take at most 15% longer** than an undisturbed one, with and without SIGTERM?
3. **Does the work store hold an audit of 2,000 shards,** where each archive chunk has rows of hundreds of them?

32 workers of eight cores are the smallest cluster that gives chunks of the full size, some twenty deaths in a run, and a work store of many servers. All runs use the same machines, since hosts differ.

## The runs

`28c83c12` ran once in each setting, on AMD family 25 with AVX-512, with cold processes and 24.9 billion rows a side in 19 shards. Every run named exactly the 16,237 damaged keys.
A dead worker was replaced at once by a new process on an empty disk, and its machine's stores stayed up. Both runs with deaths had the same seed.

| Seconds | Undisturbed | Lives of 600 s, with SIGTERM | Lives of 600 s, killed |
|---|---|---|---|
| **The job** | **375** | **415 (1.11)** | **475 (1.27)** |
| Workers replaced | 0 | 15 | 16 |
| The last scan ended | 342 | 357 | 384 |
| The last comparison | 343 | 382 | 397 |
| From there to the last join | 27 | 28 | 74 |
| Times the stored bytes fetched, as reported | 1.029 | 1.033 | 1.029 |
| Workers' CPU seconds | 62,900 | 64,096 | 66,038 |
| Cores waiting for a task | 5% | 11% | 14% |

A killed worker reports nothing, so the last column's bytes lack what the dead had read. Its CPU seconds include them.

### The drill-down

It took 27 and 28 s, against 45 to 87 s before, on other machines of the same family. The old build did not run on these, so the 438 s of then are no fair baseline for the 375 s of now.
**Waiting has fallen to 8% of all cores,** so the job's next gains must come from the workers' CPU time, and not from scheduling.

| Phase, undisturbed | Machines | Tasks | Began | Half | 90% | Last | Tail | A task: typical; slowest 1% |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| List | 32 | 596 | 2.4 | 18.9 | 20.4 | 20.9 | 0.6 | 0.5; 3.6 |
| Scan | 32 | 7,182 | 4.9 | 339.0 | 340.8 | 341.6 | 0.8 | 14.2; 142.1 |
| Check keys | 27 | 304 | 71.6 | 276.1 | 334.3 | 338.9 | 4.6 | 25.4; 42.6 |
| Add up and compare | 32 | 118 | 70.5 | 343.2 | 343.3 | 343.3 | 0.1 | 1.0; 3.9 |
| Seek twins | 15 | 18 | 343.7 | 356.4 | 359.1 | 361.3 | 2.1 | 2.0; 11.7 |
| Read again | 32 | 5,286 | 343.7 | 363.6 | 367.1 | 370.2 | 3.0 | 1.4; 11.0 |
| Join | 17 | 17 | 368.0 | 368.7 | 368.8 | 370.7 | 1.9 | 0.7; 0.8 |
| List again | 31 | 304 | 365.5 | 371.6 | 371.7 | 371.9 | 0.2 | 0.7; 1.0 |

| Cores, up to the 90% | Worker computes | Input's store | Work store | Network and the rest | Stolen | Disk | Waits for a task | Waits for work store | Waits for input |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Scan | 72% | 12% | 6% | 4% | 4% | 0% | 0% | 0% | 1% |
| Read again | 12% | 7% | 11% | 9% | 9% | 0% | 25% | 17% | 10% |
| Whole job | 66% | 11% | 6% | 4% | 4% | 0% | 5% | 1% | 2% |

### Dying workers

**With SIGTERM the goal of 1.15 is met, and without it is missed.** Of the killed run's 100 further seconds, 54 came before the drill-down, which alone makes 1.14. The other 46 were in the drill-down, where 39% of the cores waited for the work store.
One machine, which held a 32nd of that store, then lost 4.5 of its 8 cores to its host. The worst machines of the other runs lost 3.5 and 3.7, so that is a likely cause, and no proved one. The run was not repeated.

In both runs with deaths, the checks of keys ended 14 to 25 s after the last scan, where the undisturbed run had none left. A source chunk that is scanned again holds up its shard's 16 checks, of 25 s each.
Whether such chunks waited behind the archive's in the queue was not looked at, and is the next thing to try.

### 2,000 shards

The same machines took 26.0 billion rows a side, and named exactly the 17,222 keys of 1,800 damaged shards.

| Seconds, one run each | 19 shards | 2,000 shards |
|---|---|---|
| The first `verify` | 375 | 443 |
| `verify` after the repair | 29 | 69 |
| All certificates | 21 | 32 |
| `check` of one shard | 10 | 9 |
| Releasing all, with 761,408 and 792,224 files | 65 | 105 |
| `audit` | 182 | 241 |
| Its scratch, in GB | 68 | 88 |
| `audit --reread 4%` | 59 | 78 |
| Its share of the archive's bytes | 4.0% | 4.0% |

**The work store held the audit.** It wrote 3.4 bytes a row, against 2.7 with 19 shards, and the leader's heap stayed under 400 MB in the first run. The archive had 0.8 million files, so the target's 200 million are 250 times as many, and remain extrapolated.
A partial audit took a third of a whole one's time for a 25th of its bytes. The rest was not traced; it lists the archive, asks for expiry dates, inspects the manifests and compares every tally.

The cluster was held for 51 minutes, and cost 226 core-hours.

## A longer job, on 0.9.0

**The question.** The killed run missed its goal by a tail of 54 s and a drill-down that was 46 s slower, in a job of 375 s. A lost source chunk already passes the archive's in the queue, so that guess was wrong: it is only long, and starts again.
If those are costs at the end of a job, a longer one should come closer to the 5% of CPU time that the deaths cost. **Does a job of nearly twice the length stay within 15% without SIGTERM, and does the final code still take it to its releases?**
The same 32 workers are the smallest cluster with full chunks, and their disks hold the scratch of 45 billion rows.

`fbaaf406` ran once in each setting, on AMD family 25 with AVX-512, with 44.9 billion rows a side in 34 shards. Both runs named exactly the 28,556 damaged keys.

| | Undisturbed | Lives of 600 s, killed |
|---|---|---|
| **The job, in seconds** | **659.5** | **726.2 (1.10)** |
| Workers replaced | 0 | 25 |
| The last scan; check of keys; join | 623; 511; 654 | 682; 591; 718 |
| Workers' CPU seconds | 116,389 | 121,912 |
| Cores waiting for a task | 4% | 6% |
| Scratch, bytes a row | 11.4 | 12.3 |

**The deaths cost 10%, but the seed was kind.** Lives of 600 s would give 39 deaths in that time, and this seed, which the shorter runs had too, gave 25. So the workers really lived 930 s on average.
If the cost grows with the deaths, the goal's lives cost 15 to 16%, which is its very limit. The guess held: the checks of keys now ended well before the scans, and the drill-down took 29 s against 28.
Half of the 67 s is work done again, and the rest is waiting for new processes and the hosts' stolen time.

After the undisturbed run's repair, `verify` took 26 s, the 34 certificates 29 s, one `check` 10 s, and the release of 1,370,624 files 109 s.
**The audit after that did not end, because we had sized the disks for `verify` alone.** One machine's part of the work store filled up, and the audit waited, as it should. We stopped it after ten minutes.
The cluster was held for 41 minutes and cost 181 core-hours, of which that wait wasted about 45.

## The estimate for 2 trillion rows

The target is 44.5 times the undisturbed run, on 8 times its workers.

| Step | Basis | Minutes |
|---|---|---|
| The workers' computing | 1,440 CPU hours, on 2,048 cores that are 98% busy, as they were in the scans | 43.0 |
| Waiting for the first scans, and for the last | An estimate. This run lost about 15 s. | 1.0 |
| Comparing | Simulated | 0.2 |
| Naming 1,000 bad rows in every shard | 850,000 requests to [one prefix](where-the-time-goes.md#the-later-verdicts-traced) | 2.6 |
| Listing again | Simulated | 0.5 |
| **In all** | | **47.3** |

**That misses the target of 45 minutes.** The earlier estimate of 40 came from ten workers that made 460,000 rows a CPU second, and these made 386,000. The machines differ: on this family, 0.8.0's reader made [370,000](where-the-time-goes.md#after-the-cures-on-32-workers).
The 253 workers of family 26 made 441,000, which gives 42 minutes.

Everything but the rate is extrapolated. No run had more than a tenth of the rows, shards of over 1.3 billion rows, or Amazon's S3. The estimate also gives the workers the quarter of their cores that the test's stores and tunnels took.
Releasing all shards would take 10 minutes if it spreads over the workers, and 80 if the one client limits it. We have not found out which.
