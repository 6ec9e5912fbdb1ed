# Fault runs: a checker that knows the rows, and faults that bite

## The problem

The log's own tests and the simulation each see one layer. A false pass would show only at the outside: in what a client is
told while files change and nodes fail. So the run uses real processes, and the checker reads only the record.

## The load and the faults

Clients use the API and the command line. One reader stays with each control node, so a deposed leader keeps being asked. A new job starts every 25 s; half have a
live archive, and half a range. The careless operator edits its own job's paths, sides, name, columns, range, map and shard count. It deletes what `release` prints, removes each
`extra` row unless told to keep it, and now and then loses a row and runs `audit`. `FaultRunTest` is a short run with `plant`.

| Fault | What happens |
|---|---|
| `kill`, `pause`, `terminate` | A signal reaches the leader, a minority, a majority, workers or all nodes. |
| `cut off`, `mute`, `deafen` | Proxies hold back a node's traffic, in both directions or in one. |
| `roll back`, `wipe`, `damage` | A minority gets old disks, empty disks or flipped bits. The work store is wiped or damaged too. |
| `… and outvote` | The running majority lacks the last entries, and so must not answer. |
| `… one beside …` | A node restarts while a minority is away, and the majority must certify a job. |
| `lose …`, `wipe majority …` | An outage ends only by `--recover` or by new machines. |
| `fill …`, `slow disk …`, `hang disk …` | Disks are full, or writes to the log take up to 1 s or never end. |
| `jump clock …` | A node's clock moves by up to 5,000 days. |
| `… for minutes`, `… for a whole job`, `… snapshot…` | Nodes stay away for long. |
| `recover on the wrong node` | An empty node gets `--recover`, and must refuse. |
| `change members and …` | A new node takes another's place, with a kill, a cut or an old disk in mid-change. |
| `bad worker …` | One of three workers flips single hashes, or for 10 s one in each batch, or a bit in each read. |

## How the checker knows the right answer

The generator's `expected.json` describes one state of the files. Under a mutator there are hundreds, and damage overlaps.
So the tool writes its own tiny Parquet files, records their rows, and the checker judges any state in 30 lines. The first
version wrote JSON Lines, on the wrong guess that the product reads them; every shard was refused.

A reply does not say which state it judged. The checker takes the states that held between the last sight of the previous
generation and the first sight of this one, keeps those that give this verdict with these counts and offenders, and then
drops each that some listing made while the verdict stood could not have met. One must be left. A listing is held against
each file separately, since it is not atomic.

Linearizability needs no search: generations and the counter `ledgerEntries` only rise, so it is enough that no request
gets less than one that returned before it began.

## Acts, top-ups and audits

Mixing erasures into the shared jobs would make the set of possible debts grow with every request whose answer was lost. So one *custodian* has a table to itself, and repeats each request under its idempotency key until
it is answered. A replay (`debts.py`) then knows exactly what is owed, and can demand that sound archives pass as well as that losses fail. Only a recovery or a loss of the work store excuses a refusal, and nothing excuses a pass.
Seven planted bugs show that these rules bite. The first two runs, of 19 faults, broke none.

`DatabaseFaultsTest` first demanded that a run outlasts a crash of PostgreSQL. It does not: the shard is refused as `store-unavailable`, which the fourth promise allows, and the next run verifies it. A cut stream and a fail-over cost only time.

## On S3, tables and a database

`run --servers` keeps the inputs in MinIO. Three more custodians release PostgreSQL tables or exports into Iceberg, Delta and plain archives, and a table is compacted during each audit. They take the same writes of whole files,
so the checker needed no new rule. The work store stays local, and MySQL, delete files and a database's fail-over are not covered. Both runs were of `74c7fc02`, with three control nodes, at a load of 80 to 150.

| Seed | Faults | Replies | Whole stories on servers | Violations |
|---|---|---|---|---|
| 1 | 32 | 5,411 | 3, but most of their acts came after the faults. So a fault now waits for a step. | None |
| 2 | 24 | 16,778 | 6 | No wrong answer. One `verify` did not end within 300 s. |

**That violation is not cured, and has no test.** The run ended undecided after 330 s, and blamed files that had been still for four minutes. By reading, each obligation of any job raises the fence, for which the ledger drops a list of
archive rows, and the custodians passed a gate during each of its rounds. The note now names that cause. Holding the gates during a round would stall releases, and a fence for each archive would need to know which archives are copies.

## The runs for 0.9.0

A tester (a model) that had written none of the product first [listed the promises](promises.md#the-mechanisms-of-090). The runs met neither the catalog nor a bad worker, and judged no answer about checkpoints or members.

| Added | How | What lost |
|---|---|---|
| `--catalog` | A *cataloguer* keeps 4,400 files, which make three segments, under a range beside an earlier job. It compacts them, tops them up and harms them in five ways. Before a quarter of its questions it loses, damages, rolls back or swaps the job's scratch objects. It asks a rolling audit, `verify`, and the gate of an unrelated table. | The usual tiny tables have one segment, so that `--reread` reads everything. Harming all jobs' scratch would have blinded "finished tasks not redone". |
| "no pass beside a loss" | The unrelated gate always waives, on a new verdict. Its waivers must name the cataloguer's table if an owed row is gone, and must not if that table is whole. | Without a waiver, the gate names only one table, and under this load some other one is nearly always broken. |
| Bad workers | A Java agent flips the bits on order. Each fault fails unless a bit was flipped. | A preloaded library, as for slow disks, would miss local reads, which bypass `pread`. |
| Checkpoints | A client shows its latest and a random older one each second. `--rollback` puts back all disks and the work store. An account without checkpoints must then pass an audit, or the fault has not bitten, and the releasing account must pass nothing. | It cannot be one fault among others, since it loses a release. |
| Members | Each list of members is held to the changes, and each newcomer gets a reader. | |

Up to four runs and a build shared eight cores at first, and later 16. The load is that of the whole machine of 32, at a run's start and end. Seeds 902, 906, 912 and 920 have five control nodes, and the others three. Every run is listed.

| Commit | Seed | Faults | Load | Result |
|---|---|---|---|---|
| `82025159` | 901, 902 | The seven `change members …`, each | 38 to 101 | No violation in 7,912 replies. The longest silences were 10.8 and 15.4 s. Seed 901 ran before the new rules. |
| | 900, `--catalog --rollback` | The three `bad worker …`, and `kill leader` | 61 to 110 | No violation, but the cataloguer got no further than its first audit. It now finishes its round. |
| | 903, `--catalog` | 28 kills, pauses, cuts, SIGTERMs and old disks | 112 to 79 | No violation. Most of the cataloguer's steps came after the faults, so a fault now waits for a step. |
| | 905 | 20, of `bad worker *,terminate worker,kill leader` | 95 | **17 violations,** all while a worker erred throughout: see below. |
| | 909, with a build that logs reports | 6 of `bad worker misreads throughout` | 106 to 88 | **121 violations,** all refusals. It served to trace seed 905. |
| | 906, `--rollback` | 31 of 45 usual kinds | 74 to 86 | **"progress": no certificate in 120 s.** No wrong answer in 14,555 replies. |
| | 1 | The nine of `FaultRunTest` | 88 to 75 | No violation |
| | 910, `--servers` | Each server killed and paused, and six others | 69 to 150 | **One refusal with misleading advice** in 13,485 replies |
| | 911, `--rollback` | 3 of 10, with recoveries | 69 to 146 | **"progress": a recovery did not end.** The tool was outdated. |
| `73a5a205` | 911 again, with the tool mended | 9 of 10 | 139 to 144 | **"progress": no `check` in 120 s.** Three recoveries ended. No wrong answer in 10,079 replies. |
| | 905 again, with the workers' cures | 20 | 145 to 102 | **An audit ended with `archive-in-doubt`** for two shards. A third violation was the checker's. |
| `fbaaf406` | 912, `--catalog --rollback` | Three `change members …`, single flips, and two others | 61 to 55 | No violation in 7,558 replies |
| | 913 | Slow disks, a replacement, a forget, a mute minority and a snapshot | 61 to 78 | **"progress": no snapshot was sent,** in the last fault. The tool was outdated. |
| | 913, with that fault mended and alone | 1 | 49 to 45 | No violation |
| `44f4944e`, from here on 16 cores | 906 again | 40 of 45 | 12 to 60 | **"progress": a node asked for no voucher,** and **12 waivers had no known cause.** No wrong answer in 13,987 replies. |
| | 911 again | 10 | 12 to 47 | No violation |
| | 910 again | 12 | 12 to 43 | No violation |
| | 905 again | 20 | 47 to 64 | **80 sightings of refusals,** all while a worker erred throughout or just after |
| | 902, with `--catalog` | 7 | 43 to 62 | No violation |
| | 901, with `--catalog` | 5 of 7 | 64 to 61 | **"progress": `members add` exited with 3.** No wrong answer. |
| `f2cd0d1a`, the last change of the product | 920, `--catalog --rollback` | Four `change members …`, single flips, an outvote and SIGTERM | 54 to 66 | No violation in 8,210 replies |
| | 921, `--rollback` | 22 usual kinds | 54 to 35 | No violation in 13,709 replies |
| | 910 again | 12 | 54 to 35 | No violation in 11,108 replies |
| | 901, without `--catalog` | The seven `change members …` | 61 to 49 | No violation in 3,781 replies. That is no cure of the last run's failure, since nothing was changed for it. |
| | 905 again | 20 | 54 to 74 | **13 sightings of refusals:** an audit ended with `archive-in-doubt`, and a damaged file was called unstable. |

On `82025159`, `RandomFaultsTest` and `RandomChangesTest` passed with `-Dlog.rounds=40`, and `scripts/model-check full` gave the expected outcome for all 67 models, in 43 minutes.

### Bad workers

Single flipped hashes broke no rule in any run. A lasting fault did, in three ways.

1. **Sound rows were listed as altered,** with no differing column, and a sound top-up was refused. A drill-down avoids the worker of the scan, but no worker was recorded for a scan that had inherited files. So a worker bore out its own error after nearly every change. The scenarios had missed it, since they verify only once.
2. **Sound files were refused as `file-unstable`.** Our first guess was a report that arrived twice. The logging build showed that a failed *second* read is another kind of result, which no other worker confirmed. [Both are mended](bugs/bad-worker-bears-out-inherited-scan.md).
3. **A run ends with the archive in doubt,** seconds after the worker was set aside for that job. We infer that another job's gate read the file on that worker, but findings are not logged. It is a known issue, and the rule stays as it is, so `bad worker misreads throughout` can still fail a run.

Two more showed after the cures. A lasting error used up both of a shard's disputes before its worker was set aside, so the shard was `results-inconsistent` for that run. And if the bad worker is the second to read
a file that really is damaged, the refusal says `file-unstable` instead of `file-damaged`. Neither passes anything.

The faults also pick another worker each time and replace none. In seed 909, two workers were thus set aside for a job when the third misread, and its word alone refused a file. And all workers flip the same bit, so a later one can bear out an earlier one's scan.

### Gates that outlast their clients

In seeds 906 and 911, a fault's own client asked for a gate twenty times, and hung up after its 6 s each time. Clients with more patience got their answers meanwhile, in 7 to 39 s. Each gate lists the archives of 25 to 40 other jobs, on four slots,
and starts again when other work overtakes it. Both are known issues. The limit was not changed.

### Open after these runs

- **A blank node in a recovered cluster asks for no voucher.** In seed 906 the leader of five was wiped beside two cut-off followers, after an earlier recovery. An empty node counts as epoch 0, and `AdmissionSeeker` then gives the message for a superseded node in place of the one with the challenge.
  So the node waited for 120 s without its cure. It is a known issue without a test, and the last commit has it too.
- **Gates needed a waiver for a sound table after a wipe of the work store,** in the same run. The careless operator had verified that table with its sides swapped, tried to release it so, and never verified it again. Each of the 12 came after the wipe. The record lacks the refusal's text, so we do not know whether the product or the checker is wrong. The rule stays.
- **`members add` blamed the work store,** which was sound, a tenth of a second after its leader had stepped down. The next leader completed the addition. The tool does not repeat the command for that message, and was not changed. It is a known issue.

### Changes of the checker

The model that mended the product was asked to read these.

| Before | Now | Why |
|---|---|---|
| A recovery vouched for no node. | It vouches for each that asks, as the manual says. | A node without a lost peer's mark has asked since 0.8.0, so these faults had not been run since. |
| A follower came back once the others had taken two snapshots. | They must also have dropped the entries that it lacks. | Snapshots now come sooner than purges. The follower was open again 4 s after it listened, and no snapshot was seen. |
| Only a `withdraw` explained the void of advice that named an ended obligation. | A custodian's `retire` of that very obligation does too. | The product's reason named it. |
| A refusal for another table's file that changed under the gate was a violation. | It is one again, unless it is `try-again`. | For a while the client waived it. That changed the checker where the product was wrong, so [the product was mended](bugs/changed-file-advises-a-waiver.md) and the excuse taken out. |

### Three bugs planted in the product

One build had all three, and one run with seed 908, `--catalog --rollback` and one fault caught each.

| Planted in `82025159` | Caught as |
|---|---|
| A gate believes the catalog for a file's path, whatever its version | "no pass beside a loss", once |
| A range skips a file by its path, whatever its version | "no refusal without a cause", three times |
| A client passes gates and audits although its checkpoint is ahead | "no pass on an old ledger", twice |

### Status after a fail-over

These are the longest times without any status during each such fault, in seven of the runs above, under their load.

| Fault | Times | Median | Worst |
|---|---|---|---|
| The leader is killed | 15 | 1.1 s | 1.6 s |
| It is paused | 5 | 1.1 s | 1.6 s |
| It is muted, deafened, cut off or terminated | 4 | 1.8 s | 2.0 s |
| All nodes are killed, and restart up to 3.5 s later | 5 | 7.8 s | 14.0 s |

Those faults end within 3.5 s, which hides a slower fail-over. So `tools/faults failover` also timed lasting ones on `fbaaf406`, four times each, at a load that fell from 36 to 5.

| The leader is | To a status: median | Worst | To a passed `check`: worst |
|---|---|---|---|
| Killed | 1.0 s | 1.1 s | 1.8 s |
| Paused, muted or cut off | 1.5 s | 1.7 s | 2.1 s |
| **Deafened** | **6.6 s** | 7.0 s | 7.1 s |

A deafened leader cost 2.5 s in the earlier timings below. A cut-off one now takes 3.2 s to say so, against 0.7 s then. The leader's longer patience is the likely cause, which was not tested.

### Fleet scenarios

| Commit | Scenario | Seconds | Result |
|---|---|---|---|
| `73a5a205` | Undisturbed; `worker-flips-all-reads`; `half-terminated`; `input-outage-2m` | 79; 108; 114; 199 | Unaided and right |
| | `worker-flips-one-hash` | 95 | **No bit was flipped.** The launcher's trial start of the JVM had taken the new agent's order. |
| | The same with that mended, and `--light` | 66 | Unaided and right, and the worker was named |
| `fbaaf406` | `grow-to-five` | 81 | Unaided and right. The newcomers joined after 23 s of their 30. |
| | `lives-8s-killed` | 199 | Unaided and right |
| `44f4944e`, two at a time on five shared cores | Undisturbed, with six workers; with two | 80; 76 | Unaided and right, as are all below |
| | `lives-8s-killed` | 386 | 5.1 times the undisturbed time, and 1.7 times its reads |
| | `grow-to-five`; `replace-revoked`; `rolling-restart` | 88; 85; 106 | |
| | `worker-flips-one-hash`; `worker-flips-all-reads`; `worker-cut-from-store` | 90; 92; 83 | |
| | `half-terminated`; `lives-20s-terminated`; `zone-lost` | 117; 91; 136 | |
| | `leader-killed`; `all-controls-killed`; `leader-deaf` | 83; 95; 120 | Silences of 3.5, 17.8 and 12.4 s |
| | `scratch-wiped`; `work-store-down`; `keys-expire-60s`; `s3-errors-and-stalls`; `client-killed` | 140; 208; 166; 90; 109 | |

The other scenarios were not run, and none ran on the last commit. Nor did any run fill a disk, hang one, set a clock or pause a node for minutes.

## What the runs found

The first two runs, of 52 and 44 faults, had one violation each. Both were in released shards whose source was half
deleted, and neither was a false pass.

1. **A void with no cause.** A `certificate` listed the stores while a run ended. The run's sweep takes every scratch
   object that no result names, and so also a listing's list of files. The comparison with the released manifest failed,
   and a failure counted as a change. No injected fault was needed. The record showed the overlap, and a test that deletes
   the list at that moment gave the same void. The listing is now repeated.
2. **A wiped work store did change a verdict.** With the manifest's pages gone, the files left cannot be told from new
   ones. Two promises then conflict: a wipe changes no verdict, and an added file voids. Keeping both needs every released
   file's version in the ledger, for up to 100 million files. The void is the safe side, so it stayed at first, with one
   narrow exception in the checker. [A roster](released-rosters.md) has since ended both.

A later run found a third, once in about 900 faults; it did not recur in the final 528:

3. **A node that never caught up.** After a rollback Ratis closed itself, was reloaded, and then took two snapshots but no
   entry in 120 s, while the other four nodes served. Its disk held an empty open segment from index 4,080 beside a snapshot
   at 6,620. Ratis's source shows that installing a snapshot leaves an empty open segment alone, and that loading deletes
   one; a copy of the five disks, started again, opened in 2 s. The first cure was a reload after 30 s, without knowing the
   cause. [The cause](stuck-follower.md) was found later, and that cure would have missed two of its three forms.

## Full disks

Failed writes had been tested in one process, by putting a folder in a file's way. A tmpfs that is really full fails
differently: the file is created, and the write fails.

| Fault | What happened | Change |
|---|---|---|
| Seven kinds of full disk under running nodes | Nothing went wrong | |
| A restart on a full disk | The node exited with "No space left on device". It had emptied its pid file, and so given up the block. | It keeps one byte. |
| All three restart on full disks | **Every node set its log aside, and the ledger was gone.** They held an election. Ratis's `AtomicFileOutputStream` renames its draft on `close()` even after a failed write, so each term file became empty, and an empty one fails to load. | An emptied file is written anew with the last entry's term. |

Any election on full disks would have done the same; the first seven faults happened not to meet one. Starting again from term 0
would be simpler, but then nodes that all forgot their terms would elect a leader in a term below their own entries'.
Ratis offers no way to replace the class that writes the file.

## Planted bugs showed that the faults were too gentle

Twenty doctored records were all caught at once. That says little about the faults, so three bugs were planted in the
product, and two went unseen.

| Planted in the product | First try | Why | After the change |
|---|---|---|---|
| The ledger ignores archive changes | Caught in 3 faults | | |
| Every node opens at once, with no floor | Missed in 4 outvotes, and again in 4 | The proxies delivered the held entries on healing. Once they dropped them, a busy machine took 11 s to start a node, and the old leader was back first. | 51 violations in 4 faults, among them lost verdicts and releases |
| Reads skip the barrier | Missed in 20 cuts and pauses, and in 6 ambushes | A woken or cut-off leader steps down by its own clock before it answers | 152 violations in 5 faults, once the plant also delayed the step-down by 1 s |

So a heal now drops the held bytes half of the time, an outvote waits until the forgetful nodes answer, and reads are queued
on open connections of a paused leader. A missing barrier alone was never caught here: the clock hides it.

## Cuts on one machine

Network namespaces need privileges that a test cannot count on. A proxy for each pair of nodes would give each node other
addresses, and workers learn addresses from the nodes, and so would find a way round a cut. So each control node has one
proxy, which looks up a connection's owner when a cut first concerns it.

## On separate machines

Power loss on all control nodes at once cost 16 to 20 s without answers, with two nodes starting on each 2-core machine.
The schedule allowed 7 s, so some faults hit a cluster that was still starting, and three that were aimed at the leader
found none; those are not counted. Eight times a node reported damaged files and started empty. Each followed a rollback
whose copy had not been synced before the next power loss.

## The runs after 0.4.0

There are now 124 kinds. The lists that seeds 801 to 806 had last time were never written down, and a seed only shuffles its list. So **seed 802's old
sequence could not be repeated.** The fault that stalled is unchanged, and is again the fourth of 20 on five nodes. This is the new deal:

- Take the list that a wrong `--kinds` prints, without the six new kinds. Seed 801 gets every sixth from the second on, 802 from the third on, and so
  round to 806 from the first on. In 802's list, `lose minority with leader and replace` and `roll back leader` change places.
- Seeds 807 and 808 get the six new kinds, in the printed order. Seeds 822 to 827 get the lists of 801 to 806, and so the other size of cluster.
- `--faults` is the length of the list, and even seeds have five control nodes.

Up to eight runs shared 24 cores, with up to 140 threads waiting on the machine. The builds had their JVM caches. Every run is listed.

| Commit | Seeds | Faults | Result |
|---|---|---|---|
| `fcc4516`, without caches | 800, a rehearsal | 2 of 5 | "progress": the new fault asked for more than the manual promises, namely the store's own error in a failed write's reply. It now asks that the work store is named. |
| | 800, with other kinds | 3 | No violation. Nor had 45 s of `load` against MinIO, in a rehearsal for separate machines. |
| `b96b275` | 801 to 808 | 123 of 130 | **Seed 801 broke "progress"** at its 13th fault, which was outdated. |
| | 809, then 801 and 806 again, with that fault replaced | 42 | No violation |
| | 811, `kill leader amid forget` alone | 1 | No violation |
| | 822 to 827 | 118 | No violation |
| `50a4453` | 801 to 808 | 130 | **Seed 801 broke "finished tasks not redone"** once, and ran to its end. |
| | 831, on eight machines | 29, on two clusters at once | No violation |
| `4d9503e` | 801 to 808 | 130 | No violation |

The longest silence of a running majority was 15.1 s on `b96b275`, 14.6 s on `50a4453` and 15.5 s on `4d9503e`. In most runs the longest followed a restart beside absent nodes.

### A live archive's chunk was read again

In a live job with a range, three writes called for three scans, and there were five. No fault began or ended near that time.

| Seconds | In the record | Scans | Files read |
|---|---|---|---|
| 352.72 to 353.23 | A new archive file, a `verify`, a changed source file, a `check`, and another new archive file | | |
| 353.39 | The run compares | +3 | +3 |
| 353.62 | The run still compares | +1 | 0 |
| 353.85 | A second `check` has overlapped the run's tidying | +1 | **+23** |

The run lists before the last write, and the check after it. The check's scan
inherits from the older chunk's, which `ScanCache.finished` drops. The run then asks for the older chunk, inherits backwards, and drops the newer scan. The
ledger lists only the newer chunk, so `Housekeeping.forgetUnused` forgets the older scan too, and the next listing reads the chunk whole. 0.4.0 drops bases in the same way.

It cost a second read of each chunk that changed between the two listings, and no answer was wrong. It showed once in the load of over 400 faults.
[`bfca133` cures it](live-archive.md#a-check-between-a-runs-listing-and-its-round). At that rate a clean repeat says little, so the evidence is `LiveArchiveTest`, which failed before.

### The fault that was outdated

`fill all workers` demands that a job with a file of 70 MiB stalls. Since `024e92e`, a large local file needs no copy on disk, so the job was VERIFIED in 3 s, and `fill worker`
passed without meeting a full disk. The file now has one page of that size, which exceeds a task's memory. The demands are the same, and a second model read the change.
No run fills a worker's disk under a large file in S3.

### The new faults

| Kind | Demands |
|---|---|
| `replace … without restarts` | Lost nodes come back empty under new host names, nobody else is restarted, and a job is certified. |
| `fill work store beside …` | With followers dead or paused, a write fails and names the work store, and statuses go on for 25 s more. |
| `… leader amid forget` | A forgotten twin's root goes, and the pages that it shares with a released job stay. Then, four times, the leader is harmed once a copy shows in `evidence/removing/`, and its successor verifies and releases the same files. |

Nothing is removed while another job has a run, so the last of these has the load only read. In every case that was looked at, one copy existed at the harm: that of the archive's
node, which goes first. The later batches are left to `EvidenceRemovalTest`.

### On separate machines

**These were not repeated on `4d9503e`,** which differs by that cure. Five VMs of four cores held the control nodes of a cluster of three and one of five, two the
workers, and one MinIO and the clients, for 545 s of load. There were eight power losses (two of all control nodes, and one of a majority), seven partitions (two one way),
four pauses, three rolled-back and two wiped disks, a killed leader, a terminated worker, lost packets and a slow disk. Only the cluster of five had its work store wiped, so
the other was held to every manifest. In an outvote, the rolled-back node read in the marks that it lacked entries, and waited 20 s for the old leader. The 20 s of a majority
were checked from the plan's times. No clock was set, and no machine was replaced.

### Fail-over

On `50a4453`, with three nodes on eight cores and five trials each, the next status came at worst 1.1 s after the leader was killed, and 1.5 to 1.7 s after it was paused,
muted, deafened or cut off. A passed check took up to 2.0 s. Five trials are too few to say that the deafened leader's 2.5 s are gone.

## The runs after 0.3.0

The 118 kinds were dealt into six runs of about equal length, seeds 801 to 806, with five control nodes for the even ones. So each
kind ran once, on one size of cluster. The builds had no JVM caches, and up to 95 threads waited for the 32 cores.

| Commit | Where | Faults | Result |
|---|---|---|---|
| `ce67a85` | One machine | 118 | **Seed 806 broke "re-reads agree".** Seeds 803 and 804 raised a false alarm. |
| `ce67a85` | Eight machines, seed 811 | 25, on two clusters at once | No violation |
| `3ed3149` | One machine, the same seeds | 102 | **Seed 802 broke "progress"** at its fourth fault of 20, and ended there. The other five runs had no violation. |

**A replacement that stalled,** [since cured](replacing-a-node.md). In `lose minority with leader and replace`, on five nodes, the leader and a follower were lost with their
marks, and a third node restarted and waited for them. The two came back empty under new host names. The fault then restarts the survivors one at a
time with the new addresses, and waits for the health of each. The first said "catching up" for 120 s, and nobody led. The same fault had passed on
`ce67a85`, with the same server. From the logs alone: that node's log was probably behind the floor, so only the two other survivors could lead, and
those still had the old addresses. If so, restarting all survivors without waiting cures it. **That was not shown:** the run's disks were a tmpfs, and were gone
when it was tried. The fault, its wait and its seed are unchanged, and it was not run again.

**The violation of `ce67a85`.** `status --json` printed 3 of a MISMATCH's 9 keys, marked as truncated, under a cap of 1,000. The command had come to
fetch three keys first and the rest in a second request, and the shard was voided between the two. `49c5862` asks once. Beyond 20,000 keys it
still asks twice, and then shows the shard as it is by then. The window was milliseconds wide, so the repeat says less about the cure than `ConnectionTest` does.

**The false alarm** was "no wrong VERIFIED", for the careless operator. A job with a range released a shard and printed no file, since each
had rows outside. Another job then had those files deleted, and the first stayed VERIFIED, as it should. The checker had let only printed rows stand in
for a deleted source. It now takes all released rows, which also makes "an audit finds each loss" stricter. The same two records then passed.

**Separate machines were not repeated on `3ed3149`.** Between the two commits, only names and the command line's `status` changed. Five VMs of four
cores held the control nodes of both clusters, two the workers, and one MinIO and the clients. There were seven power losses (one of all
control nodes and one of a majority), six partitions (two one way), two rolled-back and two wiped disks, two pauses, a killed leader,
a terminated worker, lost packets, a slow disk, a worker's clock an hour off, and a wiped work store. In an outvote, the rolled-back node
read in the marks that it lacked entries, and waited. `load` does not know when a majority is up, so the 20 s were checked from the plan's times.
In the rehearsal, two control nodes shared two cores, and the first answer after a restart beside a paused node took 17 s.

**The 20 s have little room on a busy machine.** On `ce67a85` the longest silence of a running majority was 17.3 s, after a restart beside a cut-off leader and follower.

**Fail-over** on `ce67a85`, three nodes, only three trials each and partly beside those runs, to the next status at worst: killed 1.0 s; paused, muted or cut
off 1.5 s; **deafened 2.5 s**, which misses the two seconds aimed at, as it did before.

### Before the last commit

| Commit | Seeds | Faults | Result |
|---|---|---|---|
| `06e7c7b` | 701, 702 | 11 | **A live job's run ended with a shard REFUSED** as `file-changed`, since one file was replaced before its drill-down. Without `live`, the next listing raises the generation and so drops that decision. With it, no verdict stood, so nothing did. Mended in `0425f06`. |
| `c55a4ce` | 703 | 40 | The same, and two outdated rules |
| `04cca03`, `25898f9` | 704, 705 | 65 | "finished tasks not redone": `scanTasks` now counted each retry of an unreadable file. An allowance would have blinded the rule wherever such a file had been, so the product counts those apart (`a652ef7`). |
| `56d4492` | 704 | 30 | No violation |
| | 708 | 8 of 14 | **With every worker's disk full, all shards were REFUSED** after a second, where 0.3.0 waited. A full disk had come to count as a worker's fault, and a fault of all workers as the job's. Mended in `23077de`. |
| | 711, on eight machines | 25 | No violation |
| `4cc3b4a` | 708, 709 | 16 | No violation |

### Rules that were replaced

Each follows a change of the product. [A second model](replaced-fault-tests.md) has read them since.

| Rule | Before | Now |
|---|---|---|
| no refusal without a cause | The reason's words chose which cause was demanded | The code does. `released-rows-at-risk` takes either of the two old causes, so the wording is no longer checked. `file-damaged` must still name the file. |
| release kept | `released` never falls | `releases` never falls, since `released` now ends when the source takes other files. |
| released files | All covered files, from the command line | Those not yet deleted and with no row outside the range, from the API too |
| history kept | Each history is a prefix of the longest | Each continues the one before, and may drop only what precedes a shard's last 100 events, never a release. |
| finished tasks not redone | A recovery called for no scan | It calls for one of the archive, and one more for each archive path written later. A late file that sorts first has a chunk of its own: seed 703 showed it as a page of one file. |
| no void without a change | Any archive file excused a void | Under `live`, only those with the shard's compared rows. A MISMATCH that tells of a misplaced row's copy depends on every shard's files. |
| verdict kept | | Under `live`, an unreadable file may hide a verdict as REFUSED, in the same generation. |
| `lose … and recover`, `… and replace` | A lost minority and a restart made an outage | The lost nodes' marks are removed too. The plain case must now be answered. |

A job's `extra` keys are now voided when another job with the same key columns verifies or releases. In place of an excuse for that, each
job of the load has key columns of its own. Only the careless operator's jobs share theirs, and it is not held to the rule on voids.

### Two bugs planted in the product

| Planted in `25898f9` | Result |
|---|---|
| A node opens although the marks are beyond its log | 578 violations in 4 outvotes, among them forgotten voids. But the first wrong answer came only after the fault had ended, while the old leader was still starting: opening by the marks takes longer than the 4 to 6 s that the fault waited. It now waits 12 to 14 s, which gave 662. |
| No reason says to keep an `extra` key, and other jobs' releases are ignored | "no row lost by advice", 4 times in a run with three operators. With the real rules, every `extra` key of seed 703 said to keep it, so the operator removed none. |

## The runs before 0.3.0

The check was begun on five commits, since each change of behaviour voids it. On the last, `c79f52f`, 618 faults on one machine (seeds 402,
601 to 608, 631, 633, 641 and 642) and 69 on eight (611 and 612) broke no rule. None of these runs broke a rule of safety.

| Commit | Seeds | Faults | Result |
|---|---|---|---|
| `62ce9e4` | 402, 601, 603, 604, 606 | 410 | No violation |
| | 602 | 6 of 88 | **No leader for 240 s**: the tool's fault. A repeat was stopped unchecked when the commit changed. |
| | 605 | 79 of 88 | **A leader ran out of heap**: the system's |
| `0c31ca6` | 402, 601, 602 | | Stopped unchecked when the commit changed |
| `29f6dcd` | 402, 601, 602, 604, 605 | 450 | No violation, though the heap's fault was still there |
| `b2ad47f` | 402, 601 to 608 | 598 | No violation |
| | 611 and 612, on eight machines | 69 | No violation |

A reading of `b2ad47f` then found [a second leak](sending-snapshots.md#other-memory-while-a-peer-is-away), of direct memory, which those 667
faults had passed. No rule looks at memory until a node ends.

### The proxy that stalled every link

In seed 602 the leader stepped down 0.6 s after two of five nodes went deaf, and none led until the run gave up. To find a new connection's
owner, the proxy read all of `/proc/net/tcp`, which another program had swollen to 18,000 sockets. That held up every link for 2 to 14 s,
against an election timeout of half a second. The stall was measured in a repeat, not in that run. Asking the kernel for the one socket
takes 0.03 s, and 15 such cuts then ended in 1 to 5 s. A second model read the change and the diagnosis.

### A fault that finds the full heap each time

Seed 605 met [the leader's full heap](sending-snapshots.md) once in about 950 faults, and passed on the next commit, which still had the
bug. So a repeat of the seeds could not show a cure. Three designs were tried on `29f6dcd`, with snapshots of 5 MB and heaps of 512 MB.

| The fault | Caught it | Why |
|---|---|---|
| A minority is away while the others take two snapshots, and for a minute more | 3 of 17 faults, in 3 of 5 runs | Ratis counts what it sent to an absent follower as delivered. It turns to a snapshot only if a purge happens to overtake that count. |
| The same, with four writers throughout | 0 of 4 | We guessed that more purges would be more chances. Dropped. |
| **The followers come back, and are killed when the first chunk arrives** | 3 of 3, one of them on five nodes | The leader now knows that they need a snapshot, and goes on trying. |

In one of the other 14 faults of the first design the heap stood full, nothing was logged, and the leader only stepped down: the run passed it. So
control nodes now run with `-XX:+ExitOnOutOfMemoryError`. Two of those five runs, and the runs of `b2ad47f` but for 607 and 608, were without it.
The script that had first reproduced the failure, by pausing leaders under entries of 200 KB, ran ten rounds on `c79f52f` with under 100 MB in use.

The new kinds are dealt last, so that the older seeds keep their order.

### Still open

Three times on `c79f52f`, with about 100 threads waiting for 32 cores, harm to a minority left no status for over 5 s.

| Seed | Gap | When |
|---|---|---|
| 607 | 9.6 s | 3 s after a former leader woke from 90 s of pause. Its successor stepped down, and the next came 5.5 s later. |
| 608 | 6.2 s | 11 s after two followers woke from such a pause |
| 604 | 9 s | While two rolled-back nodes of five were starting |

The same faults as 607 and 608 had left at most 4.1 s on `b2ad47f`, so `c79f52f`'s hanging up on a silent follower is a suspect, and so is
the load. Seeds 641 and 642 repeated such pauses eight times on free cores. Their longest gaps, 2.3 and 4.3 s, came at another point: the leader
was paused within 3 s of its followers' waking.

## The runs before the last release

Three commits were run, given here newest first. The second cuts a job into chunks otherwise than the oldest, and the newest checks a
node's log for a gap before it starts it. No run broke a rule of safety, but **one run of `3abe50e` broke "progress"**, and the cause was not known then.
It [is now](stuck-follower.md#the-node-that-stayed-at-loading-its-disk).

### Commit `3ce243c`

On one machine only: six runs of 36 faults side by side, with seeds 402 and 501 to 505, half on three control nodes and half on five.
Their 31,672 replies broke no rule. Four of the runs met a snapshot that could not be found, as in the failure below. That failure
could not be reproduced, so this does not show that it is cured.

### Commit `3abe50e`

| Where | Control nodes | Seeds | Faults | File changes | Replies | Violations |
|---|---|---|---|---|---|---|
| One machine | Three | 401, 403, 405, 407 | 255 | 4,282 | 50,908 | 0 |
| | Five | 404, 406 | 95 | 2,292 | 27,568 | 0 |
| | Five | 402 | 33 of 80 | 804 | 10,261 | **21, from one stuck node** |
| Six machines | Three | 411 | 18 | 691 | 11,575 | 0 |
| | Five | 411 | The same 18 | 677 | 11,751 | 0 |

**The failure.** In seed 402, `damage followers` killed two followers and flipped bits in their files. One set its data aside and
caught up. The other, with one bit flipped in its only snapshot's `.md5` file, still said "This node is loading its disk" after
120 s, and had logged nothing since it began to listen. The other four were open, and the cluster went on answering. The run
stopped there, which accounts for the other 20 violations and left its closing checks undone.

The bit alone does not explain it. A copy of that disk was set aside as damaged when started alone, on either commit, and its
node was open in 4 to 5 s in each of five starts beside copies of the other four. So restart a node that stays in this state;
until then the cluster has one node fewer to lose. The other 18 faults that damaged log files did not show it.

**One machine:** seven runs side by side on a busy AMD EPYC VM, on 16 cores for seven minutes and then on 32. Seeds 401 to 405 had
`--faults 80`, and the others `--faults 15 --kinds 'fill*,jump*,*minutes'`. Together they had all 68 kinds. Once a fault had
ended, every control node was open again in 0.3 s at the median and, but for that failure, 11.9 s at worst.

**Six machines:** AMD EPYC VMs of two or four cores, with `load` run for 330 s. Five held the control nodes of both clusters, three
of those a worker of each too, and one MinIO and the clients, which no fault hit. There were four power losses (two of all five
machines), six partitions (three one way), three pauses, a killed leader, two rolled-back disks, a wiped disk and a wiped work
store. The longest time without a status was 8.1 s, when every node lost power.

The trials through the command line were repeated
too, except the power loss under `--state`, and all held. Fail-over was not timed again.

### Commit `0fdc21d`

Everything in this section is of this commit. None of its runs broke a rule.

| Where | Control nodes | Seeds | Faults | File changes | Replies | Violations |
|---|---|---|---|---|---|---|
| One machine | Three | 301, 303, 305, 307 | 386 | 6,297 | 72,088 | 0 |
| | Five | 302, 304, 306 | 280 | 5,086 | 61,237 | 0 |
| Eight machines | Three | 311, 312 | 62 | 1,763 | 28,495 | 0 |
| | Five | 311, 312 | The same 62 | 1,803 | 29,735 | 0 |

**One machine:** seven runs side by side on 18 cores of a busy AMD EPYC VM. Seeds 301 to 305 had `--faults 106`, which is each
usual kind twice, and the others `--faults 68 --kinds '*'`. Once a fault had ended, every control node was open again in 0.5 s
at the median, and 14.4 s at worst.

**Eight machines:** AMD EPYC VMs of two or four cores, with `load` run for 480 s and 370 s. Five held the control nodes of both
clusters, two the workers, and one MinIO and the clients, which no fault hit. The longest time without a status was 1.5 s in the
first run, which harmed only minorities, and 15 s in the second, when every node lost power.

| Fault | One machine | Eight machines |
|---|---|---|
| Kill | 96 | 4, of the leader |
| Power loss, which drops unsynced writes | | 11, of which 4 hit a majority or all, one machine each 0.4 s |
| Pause | 102, of which 6 for minutes | 9 |
| Partition | 180 by proxy, of which 96 one way | 17, of which 8 one way |
| Lost, late and reordered packets | | 1 |
| Rolled-back disks | 72 | 7 |
| Wiped disks | 72 | 3 |
| Damaged log files | 36 | |
| A lost majority, then a recovery or new machines | 60 | |
| A wiped or damaged work store | 24 | 2 |
| Full disks | 18 | |
| Clock jumps | 6 series, by libfaketime | 8 of an hour or two, by `date -s` |

Two costs to know of:

- MinIO refused the nodes whose clocks were off. Shards were REFUSED meanwhile, and a leader went on without writing its
  [high-water mark](../docs/replication.md#limits).
- On an earlier commit, no node led for 29 s after a pause of all nodes and a muted leader.
  [The cause was not known then](stuck-follower.md#the-29-s-without-a-leader). It did not recur above, nor in 420 further faults of just
  those two kinds, which broke no rule.

`failover`, with three control nodes on eight cores of the first VM, ten trials each. Requests go through a follower, which passes
them on with the client that commands and workers use. Five nodes, timed beside them, gave the same figures within 0.2 s.

| From | To | Median | Worst |
|---|---|---|---|
| The leader is killed | A status | 0.8 s | 1.2 s |
| | A passed check, which needs a worker too | 0.9 s | 1.2 s |
| The leader is paused | A status | 1.5 s | 1.5 s |
| | A passed check | 1.5 s | 1.6 s |
| The leader is cut off | It refuses reads, and its health says so | 0.7 s | 0.8 s |
| All followers are paused | `./shardproof status` exits with 3 | 6.6 s | 6.8 s |
