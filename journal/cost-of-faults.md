# What each fault costs a running job

## Method

`tools/faults costs` runs three control nodes and six workers of two slots on a job of 6,144 tiny files. Its bucket is in memory and answers slowly, so the job mostly waits, and a crowded machine
changes the figures less. They still moved by a third between runs. Unless a row says otherwise, the cluster had eight cores of a 32-core VM to itself, whose load was 110 to 180. Each figure is one run. "Before" is `e55fe47e`.

| Fault | Before | After | Goal |
|---|---|---|---|
| The leader is killed after the listing: time without a source read | 11.0 s (shared cores, load 190) | 2.5 s beside that run; 1.1 and 1.5 s on the eight cores | 2 s |
| The same: keys listed afterwards | 69,600 | 21,200, which is the confirming listing | |
| One worker runs for 0.1 s in every 3: the job | 9.5 s | 5.7 s | 4.4 s, as without that worker |
| The same: a `check` | 5.9 s | 1.1 s | 1.2 s |
| A `check` beside 20 jobs: median and worst | 2.2 and 4.2 s, of 17 | 1.4 and 2.3 s, of 29 | Twice the idle 1.3 s |
| The store hangs, until `status` says so | 15.3 s (shared cores) | No change was made | 20 s |
| A follower catches up at 11 Mbit/s | No change was made | 25 MiB sent for 25, in 36 s (shared cores) | Sent once |
| Its connections are forgotten four times | No change was made | Out for 9, 9, 9 and 8 s (shared cores) | 30 s |

[Throttling](pacing-a-throttled-store.md#under-a-job) has its own entry, and restarts are below.

## A new leader's listing

| Option | Why it lost, or won |
|---|---|
| Each range's result in the ledger | It would also save a listing that is half done, but doubles what the ledger holds for each chunk. Not built. |
| Scan from remembered chunks, and list again meanwhile | The store pays for the listing twice. Not built. |
| **One object in scratch for each round's listing (`KeptListing`)** | It needs no ledger format. Its name covers the run, the revision and every shard's generation and digest, so any recorded change makes it unfindable. |

It is safe because it is only the listing that the old leader would have gone on with: a verdict still needs a new one. Runs that would report a standing verdict, audits, live archives and databases list again, and so does a leader that
fails during the listing. For those, scans still resume as each chunk is seen. Listings under a second are not kept, so the simulation seldom meets one. With that limit at zero, 500 seeds resumed 92 rounds and kept every promise.

## A slow worker

A copy came only 2 s after twice the usual time, and the next stage was dealt to the same worker. So a check paid that wait at each of its stages. Now a worker *lags* for 30 s once it has been silent for 1.5 s, or a copy has overtaken it.
Its tasks are copied at once, and it gets only a backlog's tasks, or those that no other worker may run. That last case keeps the gate's listings on different workers.

Treating it as dead was simpler, but one slow request would then cost a sound worker's whole capacity. Copying every short task after half a second would double many requests of a sound fleet. Neither was built.
The job's remaining 1.3 s are about the time that it takes to notice the worker, which the comparison does not charge to the dead one.

## A check among many jobs

A full worker polled once a second and took only a listing, so the gate's other steps waited for a scan to end. It now also takes one step of a job with few open tasks, and polls often enough that some worker of the fleet does so every 20 ms.
From 50 workers on, that is the old second. Holding a full worker's poll open would waste nothing, but the worker could not then tell of a place that comes free. A worker also dropped all job contexts on meeting a ninth, and now keeps 32.
These three changes were not measured apart.

## All control nodes restart

A node spends over 5 s of CPU time before its first answer, and no part stands out: the two compilers take a quarter, and Ratis with gRPC, TLS and Jackson most of the rest.

| With an idle cluster and a tiny ledger | Seconds to a status | CPU seconds a node |
|---|---|---|
| Before | 3.6, 3.6, 3.9 | 5.4 to 5.9 |
| An ahead-of-time cache in place of the class archive, trained on a job and a restart | 3.7, 4.2, 4.4 | 5.5 to 6.4 |
| The same without the launcher's trial start | 3.7, 3.2, 3.2 | 4.8 to 5.4 |
| The third, with compiler thresholds four times as high | 3.1, 3.7, 3.4 | 3.7 to 4.3 |
| The third, with the quick compiler alone | 2.7, 2.9, 3.2 | 3.3 to 3.7 |

We expected most from the cache, but the class archive already had that gain, and it stays. The later rows also have Jetty in place of the JDK's server. The quick compiler alone would slow a leader of 1,000 workers for good.
Ratis's Netty builds a Bouncy Castle provider that nothing uses, which was 7% of the samples.

Control nodes now skip the trial and have the higher thresholds, for the CPU time that a crowded machine lacks. **Under a running job that showed no gain, and the goal of 5 s is missed.** Before, a status came after 4.3 to 4.6 s. After, it took
4.5 to 5.3 s in one series and 5.6 to 6.6 s in another, beside 5.4 to 5.9 s with the old thresholds. Whether Jetty or the machine made the difference was not found. The case of three busy threads a core (`busy-restart`) has no
figure, for want of cores without other work. The next things to try are loading the log while the HTTP server starts, and keeping Bouncy Castle from the nodes.

## The restart, profiled by class

"No part stands out" was wrong. A profile that kept the class initialisers showed work that nothing needed. It had 1,502 samples of one node up to its first answer.

| Change | Its own gain |
|---|---|
| `X509Certificates` leaves `Authority`, whose check of a name had verified Bouncy Castle's signed jars | 57 samples |
| Bouncy Castle is off the nodes' class path, so Netty builds no provider | 89 → 17 samples |
| Jetty gets a plain queue, since its own starts JMX | 31 samples |
| [Records are built by reflection](short-commands.md#a-second-profile), and their readers are preloaded | The replay's parsing, 130 → 66 samples; part of that moved to another thread |
| The log loads while Jetty starts, and the build's training has a real job | Not measured apart |
| The node with the best log stands at once, by the usual pre-vote | One election timer of 0.5 s, by reasoning |
| A small ledger gets a snapshot after 2 MiB, not 16 | Not measured. The timed ledger is smaller. |

| Under a running job, on eight cores | `74c7fc02` | Now | Goal | Load |
|---|---|---|---|---|
| A restart, in turn | 4.9, 4.8 s | 3.6, 3.4, 3.1 s | 5 s | 64 to 72 |
| With three busy threads a core, side by side | 19.4, 24.7 s | 11.2, 13.3 s | 15 s | 29 to 57 |
| Idle workers after the leader's death, in turn | 1.4, 1.4, 1.1 s | 1.0, 1.3, 1.2 s | 2 s | 31 to 62 |

Nothing was changed for the last row: its 2.5 s had come from shared cores. The other rows were timed once each, at a load of 22 to 38, and are in [the manual](../docs/faults.md#what-a-fault-costs).
**A slow worker still misses its goal for the job,** with 6.0 s against 4.3, and had no further attempt.

On crowded cores, `74c7fc02` took 5.7 to 6.4 CPU seconds a node. An ahead-of-time cache again gave the same, and the JVM's unscaled thresholds 6.3 to 7.1, so the flags stayed. The quick compiler alone gave 4.4 to 4.7.

**`busy-restart` was changed before it gave a figure.** Each busy loop had a session of its own, and the kernel divides cores among sessions first. By that arithmetic nine nodes and the store shared a third of one core, and
no run ended within our 85 to 150 s. The loops now run in the nodes' session, which is the milder reading of three busy threads a core. That is now `busy-session-restart`.

**The harsher `busy-restart` is back, and misses the 20 s.** As first written it never came to the restart: its own set-up waited 120 s for 500 reads of the starved store. With the loops started after the set-up, on eight cores of a machine with a load of 60, the three JVMs
took 88 to 108 s until they listened, and no status came within 120 s. So the time goes into starting the processes, before any election or timeout of ours. Only a cheaper start could cure that, and none was tried.

## The waits that stay

The four cases of `OpenSilencesTest` each have [two histories that the nodes cannot tell apart](marks-that-cannot-mislead.md#the-silences-that-stay), so none has a safe cure.
The field `throttled` also carries the notice of a store that hangs. It keeps its name, since 0.6.0's API has it.

## Each cost, as last measured

`tools/faults costs KIND --dir DIR` times one fault while three control nodes and six workers verify 6,144 files in a slow, imitated store.
These are one to three runs each, on a 32-core AMD EPYC VM with a load of 20 to 70. The first seven had eight of its cores.

| Fault | Cost |
|---|---|
| All control nodes restart. | No answer for 3.1 to 3.6 s |
| They restart beside three busy threads a core. | No answer for 11 to 13 s |
| The same, but the scheduler leaves all nine nodes together a third of one core. | No answer for over two minutes |
| The leader is killed. | Workers idle for 1.0 to 1.3 s, and a finished listing is kept. |
| One worker is very slow. | A job takes 6.0 s, against 4.3 s without that worker. A `check` is hardly slower. |
| Twenty other jobs run. | A `check` takes up to 1.9 s in place of 1.1 s. |
| The store allows 300 requests a second. | For 100 granted requests, it turns away 24 in the first job and 8 in the next. Nine tenths of its rate are used. |
| A follower catches up at 11 Mbit/s. | The snapshot is sent once. |
| A firewall forgets a follower's connections. | The follower is back after 8 s. |
| The work store hangs. | `status` names the cause after 15 s. |
