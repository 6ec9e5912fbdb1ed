# The fleet scenarios

## The problem

The scenarios that showed runs needing a human were a script outside the project. `tools/faults fleet` now has them, on the cluster, proxies and slow disks of the other fault runs, and on one imitation of S3 that `costs` shares.
The first port read a whole file for each range that it served, which made the table of large files wait 4 s a request. Its tester was a model that had written none of the mechanisms.

## Results

Each row is one run, and **every one in the table ended unaided with the right verdicts and keys.** Three to five clusters, builds and tests shared four cores, so the seconds show crowding more than faults, and no ratio of times is given.
`--light` has three workers and a third of the rows, and took 55 s undisturbed on free cores under the earlier script. The full size took 96 s beside a compilation.

| Scenario | Size | Seconds | Reads, over the input's size (over the undisturbed run's in the first row) | Longest silence of `status`, s |
|---|---|---|---|---|
| `work-store-down` | Full | 257 | 1.13 | 11.6 |
| `work-store-hangs` | Full | 264 | 1.09 | 12.7 |
| `lives-20s-terminated` | Light | 121 | 1.02 | 0.6 |
| `add-workers` | Light | 63 | 1.03 | 0.5 |
| `all-replaced` | Light | 91 | 1.14 | 0.6 |
| `zone-lost` | Light | 274 | 1.12 | 9.8 |
| `leader-killed` | Light | 235 | 1.02 | 13.8 |
| `leader-deaf` | Light | 234 | 1.08 | 16.4 |
| `worker-cut-from-store` | Light | 85 | 1.05 | 0.4 |
| `worker-flips-all-reads` | Light | 83 | 1.31 | 0.8 |
| `worker-flips-one-hash` | Light | 232 | 1.23 | 1.7 |
| `scratch-wiped` | Light | 112 | 1.51 | 0.6 |
| `s3-throttles` | Light | 74 | 1.02 | 0.8 |
| `s3-errors-and-stalls` | Light | 75 | 1.03 | 0.6 |
| `keys-rotated` | Light | 60 | 1.03 | 0.7 |
| `keys-expire-60s` | Light | 151 | 1.22 | 1.2 |
| `input-outage-2m` | Light | 180 | 1.05 | 0.7 |
| `input-outage-13m` | Light | 846 | 1.03 | 0.9 |
| `client-killed` | Light | 109 | 1.02 | 0.9 |
| `client-asleep` | Light | 93 | 1.02 | 0.9 |
| `client-offline` | Light | 63 | 1.03 | 0.6 |
| `rolling-restart` | Light | 259 | 1.22 | 81.0 |

In `rolling-restart` no starved node was back within the 25 s that the scenario waits, so it took down a majority. That explains the silence, which was 3.1 s in the second round.

**`scratch-loses-some` failed the checker,** since a reported MISMATCH was [void for a second](bugs/misplaced-row-voids-a-list.md). That is mended, and the checker is unchanged.

### The second round

Another model ran the rest on a full build with both of those fixes. Three or four clusters shared four cores with compilations and tests.
The two `leader-disk` scenarios, `worker-disk-slow` and the last two with killed lives ran on cores that other work starved, so their seconds and silences say little. The `worker-disk` scenarios read 1.5 GB.

| Scenario | Size | Seconds | Reads, over the input's size | Longest silence of `status`, s |
|---|---|---|---|---|
| `all-controls-killed` | Light | 84 | 1.02 | 19.2 |
| `half-killed` | Light | 143 | 1.08 | 0.7 |
| `half-terminated` | Light | 96 | 1.02 | 0.3 |
| `leader-deaf-to-workers` | Light | 117 | 1.02 | 1.4 |
| `leader-disk-crawls` | Light | 266 | 1.16 | 23.5 |
| `leader-disk-slow` | Light | 239 | 1.02 | 23.0 |
| `leader-mute` | Light | 112 | 1.05 | 5.4 |
| `lives-20s-killed` | Light | 155 | 1.54 | 0.7 |
| `lives-20s-long-scans-killed` | Light | 370 | 1.30 | 0.8 |
| `lives-8s-terminated` | Light | 324 | 1.02 | 0.8 |
| `rolling-restart` | Light | 79 | 1.06 | 3.1 |
| `s3-errors` | Light | 59 | 1.02 | 0.5 |
| `scratch-loses-some` | Light | 83 | 1.09 | 0.6 |
| `work-store-slow` | Light | 188 | 1.02 | 1.0 |
| `worker-disk-full` | Light | 275 | 1.50 | 0.7 |
| `worker-disk-slow` | Light | 372 | 1.43 | 1.3 |
| `worker-flips-some-reads` | Light | 63 | 1.03 | 0.5 |
| `worker-slow-cpu` | Light | 84 | 1.09 | 0.5 |
| `worker-slow-network` | Light | 97 | 1.10 | 0.6 |
| `workers-deaf` | Light | 83 | 1.14 | 0.4 |

Each of these ended unaided with the right verdicts and keys. Whether `scratch-loses-some` again lost the same objects was not checked, so the tests of that bug are the better evidence.

A first `worker-disk-full` on the starved cores never met its fault: `verify` got no answer when it submitted the job, and exited with 3. It was stopped, and the row is that of a second run.
`lives-8s-terminated` stood still for up to 62 s while a JVM needed 7 s or more to start.

**`lives-8s-killed` needed a human.** On the starved cores its `verify` too exited with 3 for want of an answer, before the job was submitted. A second `verify` ended with the right verdicts and keys, after 396 s in all and 1.71 times the reads.
A starved client is the likely cause of both exits, but they were not traced, and the scenario should be run on free cores.
`rolling-upgrade` was not run, since such upgrades are not planned.

### An outage of the leader's own reads

With a table as the source and the work store down, `status` named the leader's wait. `certificate` and `erase` exited with 3 after 18 s, `cancel` took 2 s, and a later run ended 6 s after the store's return.
With one of two archives down, `audit --all --timeout 60s` passed the other job, named the stalled one as NOT AUDITED, and exited with 3. Under `--state`, an endpoint at which nothing listens ended the run after 38 s, and after 27 s in 0.8.0, on crowded cores.

## Workers that live 8 s

Under the earlier script, three workers that were each killed 8 s after their start ended the light job after 185 s, 3.35 times the undisturbed time, with 1.76 times the reads. Scans ended steadily, so there is no livelock. The last three took 33 s.
A new JVM needs part of each life to start, and a dead worker keeps its lease for 5 s. The larger cause showed under SIGTERM, at 1.5 MB/s a worker. A worker has three scans' files in flight, which share its link and all arrive at the end.
Several drains used their whole 20 s and saved little or nothing, until the halving of parts had made them small enough. Bounding the bytes in flight by the link's measured speed should cure that, and was not built. On a link of 100 MB/s the same files arrive within a second.

**The spot goals were not measured again with six workers,** since four cores cannot start a JVM every 3.3 s. `scripts/scale-run --lives` is there to ask that of real machines.

## A slow SlowDown for three requests in ten

The run ended after 315 s, against 96 s, and the scenario was stopped before its answers were judged. It read 1.01 times the input.
`Throttling` lengthens its pause until one request in eleven is turned away. This store turns away three in ten whatever the load, so by that rule each worker ends at four requests in flight and pauses of up to 5 s.
One worker cannot tell that from a store which a thousand others overload, where backing off is right. So nothing was changed.

## SIGTERM in other kinds of scan

Two real workers each got SIGTERM 7 s after every start, on 123 MB at 1.5 MB/s each.

| Work | Signals that met tasks | Answer | MB read |
|---|---|---|---|
| A live archive of files | 17 | The generator's | 241 |
| An audit of the job's archive, of 61 MB | 5 | Right | 61 |
| An audit of a copy | 6 | Right | 96 |
| A job with a range | 13 | That of an undisturbed run | 243, against 133 |
| PostgreSQL as the source, on crowded cores | | **Still listing after 150 s** | |
| The same with lives of 14 s, on freer cores | 9 | The right verdicts | 109 |

The stall with lives of 7 s had [nothing to do with the database](bugs/leaving-workers-pass-a-scan-round.md).
The table lacked the two doubled source rows, which its primary key forbids, so its lists of keys were not compared with the generator's.

A live Iceberg or Delta table was not tried.

## What operators see

A paused worker was named silent by `status`, the overview and the metrics within 5 s, and no longer once it woke. `waiting_tasks` rose by its three tasks. The page itself was not opened.
Two parts had never been built, and now are:

- **An audit of a copy** runs under a hidden job, so its own job showed no run. It now shows the copy's progress, with a line that names the archive.
- **The time left** covered only the scans. It now adds the first listing's length for the last one. Between them it goes by the open tasks and their rate, which is a lower bound, since those phases plan a step at a time. There is none during the first listing, or before a phase's first task has ended.

A worker that is draining is in no view, so `workers` and `running_tasks` can be 0 while files are read. On crowded cores `status` often calls sound workers slow, which for that moment they are.
