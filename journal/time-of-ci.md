# The time of the whole suite

**Problem.** With 6,043 tests, `scripts/test` took 26 to 27 minutes on 32 cores, where we allow it 25. Five went to lint, builds and the model check. `SimulationTest` takes seven to nine, and the file system's order started it near the end.

| Option | Outcome |
|---|---|
| Fewer seeds in the simulation | Not tried: that changes a fault test's workload. |
| More than eight test JVMs | Not taken. Clusters with real timeouts would share fewer cores. |
| Lint, format check and the launcher's build side by side | Written, and taken back. Maven 3.8 has no lock on its repository, so two builds on a new machine could download the same file. |
| **Several Spin runs at once** | Taken for `quick`: 81 s for 221 s of CPU, on a busy machine. `full` needs too much memory. |
| **The simulation in its own Maven from the start, at the lowest priority** | Taken. It has no clock, so it can use whatever the others leave. One quick test first fetches what both Mavens need. |
| **Classes in alphabetical order** | Taken, so that a time measured on one machine holds on another. |

The next run took 18 minutes 17 seconds for 6,233 tests. The tests began after under three minutes, and the simulation had ended after seven.

With 6,748 tests it had grown to 26.6 minutes. Ten test JVMs instead of eight brought 6,962 tests to 22 minutes, and no test timed out. A fifth to a half of the cores were still idle, although other work ran beside it.

## On eight cores

With one JVM for every three cores, eight cores ran two, and the suite took 71 minutes. One for every two cores took 44, in a single run on an idle machine, and is the rule now.
Spin also runs three checks at once there instead of one, since the tests wait for it. No test's limits, workload or seeds changed.

`FaultRunTest` now runs last, and alone. It had failed at a load of 25 with "waited 120 s for an answer to certificate": its clients give a gate six seconds, and even a refusal took up to four. No promise was broken.
One run each of 0.9.0 and 0.10.0, side by side at a load of 25 to 39, had 42 and 48 such timeouts in 278 s, and had reached their fourth and sixth fault. So the load explains the failure. That comparison is too coarse to show what the
repeated listing of 0.10.0 costs a gate that others overtake, which is still to be measured. Longer timeouts lost, since they would change the test.

`GuardedDeletionTest` failed once because SeaweedFS answered a set-up's upload with status 500. For fifteen seconds after its start it logs "wait for volume servers to join back", and the first write to a second bucket hangs for that long (three of three tries by hand).
That the write then timed out inside the server is inferred. Running out of volumes was ruled out. The set-up's `curl` now retries, and the script under test is unchanged.
