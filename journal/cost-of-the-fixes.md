# What the fixes after 0.7.0 cost

These figures compare `22b6322a` (0.7.0) with `dc689471`, which has the fixes of custody, databases, tables and files, but not yet the lease of recoveries.

## The main job

`taskset -c 0-7 scripts/benchmark --dir DIR --seed 11 --scale 0.5 --repeats 1 --contenders shardproof wide-time` verifies 24 million rows in 9.8 GB.
The two commits ran in turn on an idle AMD EPYC VM, after one warm-up each.

| CPU seconds | Runs | Median |
|---|---|---|
| 0.7.0 | 84.6, 80.4, 82.1, 87.1, 89.9 | 84.6 |
| With the fixes | 83.1, 81.9, 86.0, 88.4, 90.2 | 86.0 |

The median is 1.7% higher, which lies within the spread. Four of the five pairs were slower.

The same comparison was made again with `66c46cd7`, which adds the checks of what Spark misreads in plain folders. 0.7.0 took 82.4, 89.2, 86.1 and 85.2, and that commit 81.3, 87.4, 86.1 and 89.2.
The medians are 85.7 and 86.8.

`6c33fb47` checks uncompared columns, of which this job has none, and keeps the launcher as the JVM's parent. 0.7.0 took 92.4, 88.1, 84.4 and 83.0, and that commit 88.7, 88.1, 85.2 and 87.9. The medians are 86.3 and 88.0.

`e6308daf` is nearly 0.8.0. 0.7.0 took 91.9, 94.5, 85.8 and 94.0, and that commit 89.3, 90.1, 88.9 and 88.0. The medians are 93.0 and 89.1, and one pair of four was slower. We read that as no change.

## The control plane

`scripts/control-plane-load --dir NEW --damaged 149 --checks 1` ran once, on 32 cores with a load of 35 to 53. The figures of 0.7.0 are its own, from an idle machine.

| | 0.7.0 | With the fixes |
|---|---|---|
| Seconds to the last scan; to the last verdict | 178; 241 | 177; 241 |
| Seconds for one `check` | 17 | 17 |
| `status` in ms: median; 99th percentile | 5; 341 | 3; 740 |
| Largest control node | 1.7 GB | 1.7 GB |

`afa8d672` took 177 and 239 s, and 17 s for the `check`, beside six test JVMs. Its `status` had a median of 3 ms, but a 99th percentile of 1,846 ms, which was not measured again on an idle machine.

`5a2b438c` took 178 and 244 s, and 18.5 s for the `check`, on an idle machine. **Its `status` had a median of 7 ms, but a 99th percentile of 7,576 ms.** We took that for a regression, and were wrong: it compared single runs, and 0.7.0's 341 ms was a lucky one.

In a traced run, every slow answer fell into the first 22 s. The control nodes have only just started then, and their code is not compiled yet. The readers keep their rate, so a stall of a few seconds leaves a backlog.
A shorter load (`--files 30000000 --compression 12 --damaged 3 --checks 1`) has the same start, and ran in turn on an idle machine:

| | 0.7.0 | `bbacae14` |
|---|---|---|
| 99th percentile of `status` in ms | 5,189; 1,960; 2,325; 2,439 | 371; 2,124; 2,399; 2,272 |
| Seconds to the last verdict | 59.9; 57.6; 56.3; 55.3 | 55.8; 57.1; 58.0; 56.0 |

On a busy machine 0.7.0 reached 10 s. So both versions have this [backlog of a cold leader](scale-on-an-idle-machine.md).

`2c35b9bb`, nearly 0.8.0, ran the full load once on an idle machine: 176 and 238 s, 17 s for the `check`, and 1.7 GB. Its `status` had a median of 3 ms, and a 99th percentile of 2,540 ms.

## A gate among 100 jobs

`scripts/control-plane-load years --dir NEW` ran once, with a load of 45 to 170. **The wave's release took 84 s after its verdicts, against 11 s in 0.7.0.**
The gate now [proves the other 99 tables at their homes](no-guess-at-the-gate.md). That made 148 listings of other archives, with 248,000 requests to S3 and as many to the work store.
99 would do. The rest were probably second attempts at stragglers, which was not traced.

The load only models such a listing. `ChargesTest` has since shown that it charged a fifth too few requests, so those counts are too low. It also takes every other archive for unchanged. One that has been compacted since its last audit is read, at every gate.

`2c35b9bb` took 84 s again, on an idle machine, so that time is the gate's own and not the load's. It made 308,000 listing requests, of which 296,000 went to other jobs' archives, and 254,000 requests to the work store.
That is within the two minutes from verdict to release that the design allows.

## Not measured

Tables, databases, the reading of large CSV files, and a gate's two readings of the work store's marks.
