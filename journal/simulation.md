# One seed for the ledger, the coordinator and the tasks

## The problem

A wrong pass or a lost void needs several things to coincide: a file changes between a listing and a commit, while a
leader that does not know that it is deposed answers a late copy of a request. Tests on threads reach such moments by
luck, and cannot repeat them.

## What was built

`Simulation` runs the real `Ledger`, `Coordinator`, `Scheduler` and `TaskRunner` on one thread, on tiny Parquet files in
a store in memory. A seed gives 30 simulated seconds of faults, a calm, and one last `verify` that must give every shard
the right verdict. Each seed turns on its own half of the faults.

| Where | Faults |
|---|---|
| Messages | Lost, up to 8 s late, repeated, sent to a deposed leader |
| Leaders | Dead, paused, cut off but running on; appends of unknown outcome; restores from snapshots; skewed clocks; a recovery that loses the last entries |
| Workers | Dead, paused, slow, one task hanging |
| Work store | An object lost, flipped or cut short; an area wiped; full |
| Input | Files rewritten, damaged, added, removed and put back, also during a listing or a read; failing listings and reads |
| Clients | Verify (scoped, afresh, with release), edit the job, cancel, read, check old and wrong certificates, release, delete, export a shard again |

The invariants in `SimulationPromises` see every commit, assignment, deletion and reply. The model knows the rows and the
lifetime of each version of each file, and `SimulationAnswer` compares rows with no hash, bucket or task. A listing is no
snapshot, so "the files were these" is checked per file: none in the manifest was gone when the request began, and no
other has been there all the while since.

```
mvn test -Dtest=SimulationTest                                # the same 4,000 seeds on every machine
mvn test -Dtest=SimulationTest -Dsimulation.seeds=50000 -Dsimulation.first=100000
mvn test -Dtest=SimulationTest#replay -Dsimulation.seed=263   # prints every step
```

The default 4,000 seeds took 40 s on 32 cores that were shared with other work (load about 130); 1,000 seeds on two of
those cores took 91 s. All 4,000 with the 2,000 large ones took 333 s on two busy cores. A seed replays only on the same commit.

## The same seeds on every machine

The test of determinism played each seed twice in one JVM. Two JVMs of different sizes gave different traces for 27 of 800 seeds, for two reasons:

- In 26, lost objects were forgotten in the order of `Set.copyOf`, which each JVM draws anew. They are now sorted.
- In one, the removal of over 32 pieces of evidence started real threads, which raced on the simulation's state. `Environment` now says how many threads such a step may start.

All 800 then agreed, and the test now also compares 150 seeds with a second JVM.

The test had once missed the planted bug `ROSTERS_FORGOTTEN`, which needs no such cause to explain it. The bug shows only if a released shard loses its manifest and then part of its source, and just 3 of 2,000 seeds caught it.
Any change of the coordinator deals the seeds anew, so about one in five would have left none among the first 1,000. Searching more seeds would only have hidden how rarely the case is played.
Seeds from 1,000,000,000 on now aim at it, and 41 of the first 400 catch the bug. The test plays 200 of them without the bug, and asks that five catch it. The other seeds are unchanged.

## Bugs that it found

None was a wrong VERIFIED. Two voided a verdict for nothing, and two redid finished work.

| Seeds that failed | Bug | Fix |
|---|---|---|
| 27 of 10,000 | A released source, partly deleted, was voided when the listing's own scratch list was lost; in the trace that we read, the sweep of a run that was ending had taken it. | List again. Only a lost manifest voids. |
| 7 of 3,000 | A sweep carried the live objects and listed the store when it ran. A worker that woke with it during a later run deleted that run's objects. | One task names the dead, another deletes them. |
| 3 of 2,000 | A released source that was verified again under another snapshot name was held against the release's name once its files were deleted, and a review voided it. | The verdict that stands names the source. |
| 2 of 60,000 | After the second fix, a deposed leader could still name its successor's objects dead and have them deleted. | A barrier between the two tasks; `DeposedLeaderTest` holds it. |

With the four fixes, seeds 0 to 49,999 pass (179 s on 24 threads).

We suspected the woken sweep from the code, but the first 10,000 seeds passed it: the invariant took any deletion for a
loss, which excuses a redo. With a stricter one, 3,000 seeds still passed, because a slow worker also slowed the next
run. It showed only once a single task could hang.

One failure was the invariant's fault. It excused every removal of a released file, and so objected when a file that
vanished just before the release was committed voided the shard, as it should. Now only the operator's deletions are no
cause for a void.

## Planted bugs

Each is one edit to the product, run on seeds 0 to 499.

| Edit | Seeds that fail | Invariant |
|---|---|---|
| No second listing | 30 | A verdict is bound to its files |
| No barrier before a read | 109 | A read gives what was committed while it ran |
| No generation check on a decision | 0, then 54 | A verdict ends only by a void |
| No generation check on a release | 0 | |
| An archive change voids nothing | 69 | Bound to its files; no certificate passes after a change |
| A check joins a listing under way | 2 | No certificate passes after a change |
| A recovery voids nothing | 33 | A void is for good |
| Any genuine certificate passes | 15 | No certificate passes after a change |
| The ledger's results are ignored | 465 | A finished task is not redone |
| Repeated fingerprints are ignored | 43 | A verdict is right for its files |
| Leases never expire | 2 | Without faults a run ends |

A stale decision never stands, since `ShardState` compares generations again, so that edit passed at first. But it
replaces the voided verdict, which must stay readable, and an invariant now says so. The release's check is not caught.
We believe that it cannot be: it would take a void and a new VERIFIED between the proposal and its commit, and a
leader's entries keep their order. `SimulationTest` keeps five more planted bugs, between the coordinator and its log.

## Large seeds

The files have a few hundred bytes, so no seed reached a `Split` or an `Extract` in [several parts](task-sizes.md).

| Option | Against |
|---|---|
| Files of 100 MB | A seed would take minutes. |
| Sizes that the tests can set in the product | Settings that no user has |
| The simulated worker reports each chunk 2^15 to 2^18 times as large as it is | **Chosen**, since the leader and the tasks are unchanged. The sizes are not those of the files. |

Negative seeds do this, with larger chunks, and the test runs half as many of them besides the others. Seeds 0 to 499 gave the same traces
before and after. In 500 large seeds 491 chunks were split, 39 splits met trouble and 273 parts were read; the test demands some of each.

Six bugs were planted, and run on seeds -200 to -1. The first passed every seed. The judge had refused, as it should, and the next listing
made a new chunk of the dropped files, so the last run was right. A new invariant, for all seeds, forbids any refusal by the judge's own checks.

| Edit | Seeds that fail | With the new invariant |
|---|---|---|
| A split drops its last part | 0 | 65 |
| A split repeats a file | 25 | 73 |
| Each part reads on to the last file | 30 | 36 |
| The last part is not run | 30 | 36 |
| The parts share one id | 13 | 17 |
| Known chunks are split too | 0 | 0 |

The last changes no answer, and `SessionTest` now catches it. Seeds -8,000 to 3,999 pass.

## What it allows, and what it leaves out

At first it allowed two voids without a changed file: a partly deleted source whose manifest was lost, and a file that
could not be read again. Both are violations now, since [rosters](released-rosters.md) and [doubts](read-errors.md).

Ratis, HTTP and the threads of `Worker` are replaced by stand-ins that keep their contracts. Files are too few for a
listing to hand back a range or a join to gather its slice, there is one job, and its rule is `modulo`. `LostWorkerTest` and `RestartTest` show leases, second
runs, a file that kills workers, a full work store and resuming after SIGKILL on real threads and processes.
