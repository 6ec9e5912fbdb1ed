# The fast tier

## Where the time went

`scripts/test fast` took three minutes on 32 cores, and should take one. On 8 cores, with three forks and a profiler, it took 315 s and 907 CPU seconds, so **the cores were idle for two thirds of the time**:
a scenario is a chain of small steps that wait for each other. We had expected the disk or the ticks to stand out, but the profile was flat.

| Part | Share of the CPU time |
|---|---|
| The JIT compilers, once in each fork | 12% |
| Commits to the local log, with its witness and the ledger | 9% |
| `SessionTest`, which fills a share of the heap, and so took longer on a larger machine | 6% |
| PBKDF2 for bundles | 4% |
| Opening a DuckDB for each file that a test writes | 2% |

## Options

These are single runs, without compiling, on a machine with other work.

| | Cores | Wall s | CPU s |
|---|---|---|---|
| Before | 8 | 315 | 907 |
| One JVM that runs all tests side by side | 16 | 94 | 846 |
| **Also `Site` and the witnesses in `/dev/shm`, a heap of at most 6 GB, one DuckDB, and two tests moved** | 8 | 86 | 505 |
| The same, on shared cores at a load of 30 to 50 | 22 | 84 | 621 |

The memory and the heap together brought the CPU time to 646 s, and were not measured apart. More forks were not tried, since the longest class took 58 s and each fork warms up alone.

A file system in memory was chosen over the simulation's log and store. Scenarios copy, damage and reopen their state as files, and so they keep the real log and run unchanged.
CI still runs them on a disk. PBKDF2 keeps its iterations, since a switch for fewer would be in the product.

One test method moved to the slow tier, because it waits for a real timer: `ProtectedRowsTest.aSourceThatCannotBeListedIsNotCalledGone` waits 20 s for a store.
`TimerListingTest.jobsOverOneArchiveShareItsListing` counts rounds of 200 ms. It failed once with 32 tests at a time on six busy cores, and was moved too, until [the cause](bugs/busy-jobs-share-no-listing.md) was mended.

## What a test must now respect

Tests of one class run at the same time. `SnappyTest` and `NestedColumnsTest` share decoders or a connection, and are marked `SAME_THREAD`.
A scenario that releases through the command line needs a folder on a disk, as in `FormerMapTest`.
