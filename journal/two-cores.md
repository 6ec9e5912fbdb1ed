# The whole suite on two cores

## Method

CI must pass on 2 cores with 24 GB, but had lately run only on 32. One run on two cores would take well over an hour, so we dealt the 425 test classes into eight slices.
Each ran under `taskset` on two cores of its own, with one fork and `-XX:MaxRAM=24g`. A ninth pair ran the rest of `scripts/test` in a fresh clone, with its tools installed.
The machine's other cores were busy.

| Part | Minutes |
|---|---|
| The scripts' lint, the model, the build, Error Prone and the stories | 5.5 |
| The eight slices, in sum | 97 |
| Of that `SimulationTest`, `FaultRunTest` and `ScaleRunTest` | 9.3, 5.1 and 3.5 |

The processes of one slice held at most 9.2 GB, sampled every 5 s for the first 12 minutes. Slices cannot show what builds up in one JVM over all classes.
Two tests failed, and neither had its limit, timing or workload changed.

## Classes that overlapped

A leader in `MajorityTest` lost its term. Fourteen classes were marked `@Execution(CONCURRENT)`, so that their methods would wait side by side. With several forks, Surefire hands out one class
at a time, and that is all it did. With one fork, JUnit gets all classes at once, and so `MajorityTest` ran beside the classes that followed it, a load test among them.
Now only methods are marked. The class takes 85 s in place of 206, and passes. That hid [a leader's impatience](bugs/leader-resigns-at-a-hitch.md), which was mended later.

## A restart that took too long

`FaultRunTest` allows 20 s without a status. After "wipe and restart all", it failed in three runs of three.

We first blamed the replay of the log. A profile of the nodes' first 20 s gave it only 4% of their CPU time, and gave 41% to the API server, although nobody led: each caller was refused,
asked the next node at once, and had its whole job parsed there by cold code. Clearing the replay was wrong too, since that profile ended before the replay had got far. It took 44% of the last 8 s.

| | Longest silence, s |
|---|---|
| Before | 21.3, 23.4, 21.5 |
| A request for the leader alone is refused unparsed, and waits up to 0.5 s at a node that knows no leader | 18.5 |
| The same, and [a cheaper start](cost-of-faults.md#all-control-nodes-restart) | 11.7 |
| The same, and a snapshot after 2 MiB of log in place of 16 | 12.8 |

The later rows are single runs. The first change also cut the silence after "roll back and outvote" from 13.8 to 6.3 s; its two halves were not measured apart. With it alone, two runs that lost
a third of their cores to other work still took 24 s. The earlier snapshot showed no gain here.

The wait is short because a caller tries the nodes in turn, and a node that knows no leader may only be cut off. Such a caller now loses half a second there.
A follower still refuses at once, and a node that wins meanwhile answers the request.
