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

In `rolling-restart` no starved node was back within the 25 s that the scenario waits, so it took down a majority. That explains the silence, and the run should be repeated on free cores.

**`scratch-loses-some` failed the checker.** It ended unaided after 78 s with the right verdicts and keys, but `status` showed shard 1 as VOID for about a second after it had shown its verdict.
Four lost objects had put other shards into a second round, which found a source row of shard 1 in another shard's folder. The leader then voids that shard on purpose, and decides it again.
No wrong verdict was shown, but a reported one was taken back although no file had changed. Neither the product nor the checker was changed.

**Not run to its end since the port:** `half-killed`, `half-terminated`, `lives-20s-killed`, `lives-20s-long-scans-killed`, `lives-8s-killed`, `lives-8s-terminated`, `all-controls-killed`, `leader-mute`, `leader-deaf-to-workers`, `workers-deaf`, `worker-slow-network`, `worker-slow-cpu`, `worker-disk-full`, `worker-disk-slow`, `worker-flips-some-reads`, `leader-disk-slow`, `leader-disk-crawls`, `work-store-slow`, `s3-errors`, `rolling-upgrade`.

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

The stall with lives of 7 s was not traced. A survey takes many short steps in turn, and these workers often needed half of a life to start.
The table lacked the two doubled source rows, which its primary key forbids, so its lists of keys were not compared with the generator's.

A live Iceberg or Delta table was not tried.

## What operators see

A paused worker was named silent by `status`, the overview and the metrics within 5 s, and no longer once it woke. `waiting_tasks` rose by its three tasks. The page itself was not opened.
Two parts had never been built, and now are:

- **An audit of a copy** runs under a hidden job, so its own job showed no run. It now shows the copy's progress, with a line that names the archive.
- **The time left** covered only the scans. It now adds the first listing's length for the last one. Between them it goes by the open tasks and their rate, which is a lower bound, since those phases plan a step at a time. There is none during the first listing, or before a phase's first task has ended.

A worker that is draining is in no view, so `workers` and `running_tasks` can be 0 while files are read. On crowded cores `status` often calls sound workers slow, which for that moment they are.
