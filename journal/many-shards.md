# Commands on 10,000 shards

With 10,000 shards, releasing all, `bundle` and `restore` each took minutes, and the repair of one file made 90,000 requests to the work store.
The goal was a fifth of each time. It was missed: `erase`, `release` and `bundle` take about a quarter, and `restore` a third.

## Method

`command_costs.py commands` ran three control nodes, two workers, the client and an S3 mock, all on four cores, with ten files a shard. Builds had no start-up caches.
At 10,000 shards, Flight Recorder sampled the nodes every 20 ms. Each figure is one run. Other work shared the machine, and during the last column the same steps took
up to twice as long as during the one before, so **the requests are exact and the seconds are rough.** The middle column lacks the changes that are marked *later* below.

| 10,000 shards: seconds (work-store requests) | Before | After, first run | After, busier machine |
|---|---|---|---|
| First `verify` | 78 (152,954) | 44 (112,802) | 89 (113,336) |
| One file repaired | 49 (90,730) | 9.5 (30,667) | 17 (30,716) |
| Unchanged, for comparison | 3.4 | 2.7 | 4.3 |
| `certificate`, all | 34 | 21 | 34 |
| `release`, all | 195 | 49 | 60 |
| `erase` | 34 (50,663) | 11 (30,725) | 8.4 (10,706) |
| `bundle` | 192 | 47 | 46 |
| `restore` | 146 | 50 | 58 |

| 1,000 shards | Before | After, busier machine |
|---|---|---|
| First `verify` | 22 (15,327) | 24 (11,687) |
| One file repaired | 8.1 (9,196) | 5.9 (3,534) |
| `release`, all; `erase` | 30; 4.9 | 12; 3.1 |
| `bundle`; `restore` | 20; 26 | 8.7; 14 |

These figures are from before each comparison stored a tally. Afterwards, the repair among 1,000 shards made 6,548 requests, of which the control nodes made 2,119 instead of 110.
A dropped tally [made the removal of evidence read every root](bugs/dropped-tally-read-every-root.md). With that mended, the repair makes 4,534, and the control nodes 113. The other 1,000 match the one tally that each comparison writes.

## What the profiles showed

The changes were measured together. The last column gives what each accounted for before, in samples or requests, at 10,000 shards.

| Cause | Change | Share |
|---|---|---|
| `Job.hashCode` went through all sources, once for each shard. | It leaves the sources out. | 17 of the 21 s of the leader's thread in `erase` |
| `Digest.hashCode` is the count, and all shards had the same. | Digests are comparable, so a hash table's bins are trees. | 1 s in `erase` |
| Each `Ledger.state` copied the list of shards. | The copy is kept until a shard changes. | 1.3 s in `release` |
| Each comparison fetched and hashed the index of the archive's summary, of 400 KB. | A batch opens it once. | 3.9 of the 4 GB of scratch that `verify` or `erase` read |
| Each shard had four small tasks, and handing one out cost more than running it. | `Batches` sends them in batches of a 256th of the shards. | The profile was flat: HTTP, JSON and the scheduler. |
| A small object took one request for its index and one for its blocks. | It comes whole. | 20,000 requests in a first `verify` |
| A root was read back just after it was stored. | Only one that the ledger vouches for is. The gate reads them all. | 10,000 requests |
| The removal of evidence read every old root to find that it was still named, and then every new one. | A node that is still a root is no candidate, and a search tries a spread of roots first. | 30,000 requests in a repair |
| A comparison without a source planned a drill-down that nobody ran (*later*). | It only adds up. | 20,000 writes in `erase` |
| The leader's thread checked each presented certificate. Other signatures ran on one thread. | All run off that thread, on all cores. | 8 s of the leader's thread, and 14 s of signing, in `release` |
| `release`, `bundle` and `restore` made a request for each object, and each confirmed the leadership. | See below. | 10,000 to 20,000 requests to the leader |
| A bundle's obligations were parsed again for each question. | They are parsed once. | About 0.7 s each time |
| `bundle` deflated 200 MB of ciphertext, and AES ran without the processor's help (*later*). `restore` checked each receipt twice (*later*). | The sealed part is stored, the launcher has the cipher optimised early, and a receipt is checked once. | Sealing 200 MB alone takes 2.8 s instead of 4.7. Those receipts took 7 core-seconds. |

A job of under 512 shards has no batches. If a batch has any trouble but an outage, its tasks run again one by one, so that a loss still fails only its own shard.

## Transfers

Objects that are named by their hashes need no ledger, so a follower now reads and writes them itself, in batches of about 4 MB. The leader takes over if a follower fails or takes 15 s.
A follower answers only while it knows a leader, since it might otherwise have missed a revocation, and keeps objects only if [that leader sees its writes](bugs/follower-on-a-stale-work-store.md). The client could have gone to the work store directly, but operators have no keys for it.

A key index travels in pieces of 4 MB, each checked against the run's index before it leaves. At a restore the pieces wait in the work store, because each may come through another node,
and the last one joins them in a temporary file. So the limits of 64 MB a run, and of 1 GiB each for keys and for erasures' lists, are gone. A run whose size an old version has not recorded is still left out.

**The sealed part does not stream.** It is the job's ledger, of about 20 KB a shard, and the leader, the client and every node of a restore hold it whole. Its client peaked at 1.3 GB in `bundle` and 2.2 GB in `restore`.

## Signatures

After those changes, signatures were about 43 core-seconds of a `release`, and over half of the samples of `bundle` and `restore`. Microseconds for a statement of 2 KB, once warm:

| Library | Sign | Check | First use |
|---|---|---|---|
| The JDK | 681 | 689 | 70 ms |
| Tink 1.24 | 291 | 327 | 155 ms |
| **Bouncy Castle 1.87** | 46 | 102 | 300 ms from its signed jar |

Bouncy Castle lost at first. Its signed jar would have added a quarter of a second to every `check` of one shard, and nodes kept it off their class path, because Netty builds its provider at every start.
The build now unpacks its classes into `shardproof.jar`, without the signatures, the provider and the PEM reader. That also removed the launcher's second class path. Ed25519 is deterministic, and a test shows that the JDK gives the same bytes.

A quiet machine ran `command_costs.py commands` with 3,000 shards on four cores, with this change alone, three times in turn:

| Seconds | The JDK | Bouncy Castle |
|---|---|---|
| `release`, all | 17.4, 18.3, 20.5 | 15.3, 15.6, 17.1 |
| `bundle` | 20.7, 19.2, 18.8 | 14.4, 15.2, 14.6 |
| `restore` | 27.1, 29.4, 31.6 | 26.9, 26.0, 24.6 |
| `certificate`, all | 8.3, 10.9, 11.1 | 10.0, 11.4, 11.1 |
| `check`, one shard | 1.9, 1.7, 1.9 | 1.8, 2.0, 2.0 |

So it saves a seventh of `release`, a quarter of `bundle` and an eighth of `restore`. **We had expected twice that.** The likely reason is that the table above is of warm code, and these processes are cold. A `check` of one shard may have lost a tenth of a second.

## What is left

`restore` has three cold nodes apply one entry with the whole job.

**A repair still touches every shard.** A frozen archive is part of each shard's manifest, so each gets a new root: one write. Its comparison adds two reads. Naming a comparison by the hashes of
its shard's blocks would spare those, but would put one more task on the path to a verdict. A first `verify` still spends 30,000 requests on the lists of its 10,000 chunks.

**The release sent 150,000 HEADs to the archive, against 100,000 before,** in both runs of 10,000 shards and not with 1,000. Two workers ask each file, and a third pass fits a copy of the first probe, taken for a straggler.
The scheduler gives every probe the same effort, so after a gate of one shard it expects about two seconds. In a trial with 6,000 archive files, a gate of one shard and then one of all, at 60 ms a request, the second sent 18,011 HEADs.
It was left so. Only an idle worker makes a copy, and to scale the patience by the shards would let a hung mount hold a gate for that many times as long.

**Top-ups still read old files.** The first guess was that the archive's key index could spare them. But `TopUpStage` reads the shard's keys without that index on purpose, since no source vouches for it any more.
And the index mistakes one absent key in 45,000 for a present one, so a million later keys match every row group. Each file needs a confirmed extent of its keys, as range jobs have for their column.
[It has one now](late-rows.md).
