# Straight-line code on the leader

**Problem.** The leader decides on one thread, and waited by chaining futures: `control` called `thenCompose` 445 times. The main job's order of steps was spread over chains, recursive
methods stood for loops, and `exceptionallyCompose` for `catch`. A reviewer (a model) found `Verification` sound, but hard to follow. The seeded simulation needs every step to run in an order that a seed decides.

## Options

| Option | Outcome |
|---|---|
| Keep the chains | They cost nothing at run time, and stay for work on each shard or chunk. |
| Free-running virtual threads, with locks | Reasoned. Java 25 has no public way to schedule them, so no seed would repeat. |
| `jdk.internal.vm.Continuation` on the loop's own thread | Reasoned. It needs no switch of threads and no unwinding, but it is an internal class that the JDK supports only under virtual threads. That is a poor base for the gate. |
| Virtual threads that take turns with the loop | The review's proposal. Reasoned against for real nodes: a node gives its virtual threads a quarter of its cores, and they render every `status`. A procedure would queue behind those, and the loop would stand still with it. |
| **Threads that take turns with the loop: platform threads on a node, virtual ones in the simulation** | Built, as `Procedures`. |

A procedure runs only while whoever started or woke it stands still, so it is woken at exactly the point at which a chained step would have run. Each `await` of an unfinished future costs two switches of threads.
A run makes a few dozen, whatever its size. In the simulation the seed's own thread is virtual too, so a switch stays on one carrier. We expected platform threads to be ruinous there, because CI runs the simulation at the lowest priority, and did not try them.

## What was converted

`Verification` and `Round`; `ReleaseCheck`; `Audits`, `AuditStage` and `Examination`; `Acts`, `Erasing`, `Announcement`, `ArchiveLook` and `ErasureUpkeep`; and `Imports`. These give the order of `verify`, `release`, `audit`, `erase` and `restore`.
The steps below them fan out over shards and chunks, and still return futures. A thread for each of 10,000 shards would cost more than it explains.

## Checks

| | Before | After |
|---|---|---|
| Traces of 150 simulated seeds | | All 150 are the same, after each of the two commits. |
| Their CPU time, on a busy machine, once each | 98 s | 96 and 102 s |

The simulation has no erasures or bundles. The fast tests of `control`, which include both random operators, passed unchanged.

## What needs care

- **A thread outlives its leader.** A future that never completes is simply collected, but a parked thread is not. So a leader that stops unwinds its procedures with an `Error` that no handler catches. Their `finally` blocks
  still run, and so may only tidy memory. `Erasing` therefore deletes its selection in a `catch` and after the `try`, and not in a `finally`.
- **A thread outlives its caller, too.** Gates that were given up [kept theirs](bugs/given-up-gates-keep-threads.md) until the outage ended. Any request that a schedule may repeat must stop waiting once nobody waits for it.
- **`await` inside a future's callback** would work if the future were already complete, and fail otherwise. It fails whenever the thread is not a procedure's, and the caller runs what follows a procedure, so most such mistakes show at once.
- **The state can change at each `await`,** as it could between two links of a chain. The word now marks those places.
