# Five control nodes that restart together on a busy machine are silent for over 20 s

**Found by** two testers of the core (models), each in its record of a run under load.

**How it shows.** After all five nodes were killed and started again, no status came for 21 to 32 s. The machine had 30 cores, and a load of 75 to 108.

**Cause.** The nodes starve, and nothing is stuck: the new leader's threads ran for about 20 s, and waited 74 to 86 s for a core. Four stages follow one another.

| Stage | Seconds |
|---|---|
| The JVM starts | 3 to 7 |
| Ratis and the snapshot load | 3 to 13 |
| If a node is over 3 s late, the others are admitted by marks, which takes four more elections | 5 to 8 |
| The winner replays its log, which it cannot do earlier, since no commit index is stored | 3 to 11 |

A later check, at a load of 68 to 220, saw eight such silences of 21 to 45 s.

**On two cores** the same shows with three nodes, beside the workers and the load. `FaultRunTest` failed once there, while another run of CI used the machine's other cores: a node that
was restarted beside a dead one took 8 s to load, 8 s to open and 12 s to lead, which made 29 s. Nine more such restarts each, on two cores, gave no violation before or after
[the change to connections](forgotten-log-connections.md). The longest silences of those six runs were 20 to 23 s and 18 to 22 s, of which some seconds without a majority are excused. So that test has little margin on two cores. Its limit was left alone.

That margin was later used up, and then won back: see [the suite on two cores](../two-cores.md).

**On six cores** of a machine at a load of about 80, a run of `tools/faults` with 25 faults and seed 41 had one silence of 21.6 s. A node was rolled back beside a cut-off one, just after the third had
restarted empty. The five elections up to its floor took 16 s, where the whole of four similar outages in that run took 8 to 11 s. We guess that the slow round trips of two cold nodes
[lengthened each election](k43-no-election-on-a-busy-machine.md), and did not confirm it. That run was not repeated.

**Fix.** Open, and not attempted. Storing the commit index would double the flushes of every write, and the further elections are what fences a forgotten vote. No answer is wrong meanwhile.

**Test.** None, [as for any starvation](k43-no-election-on-a-busy-machine.md).
