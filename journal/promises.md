# Every promise, and what checks it

## The problem

The fault checker was written with the system, and so could share its blind spots. Before each release,
a model that had not read `src/main` listed the promises of the README and `docs/`, and then held that list
against what the checker reads. This is the list for 0.9.0, made from the last one, the README, the manual and the changelog.
The model wrote none of the product. It read the source only to trace violations, and to plant bugs. [The runs](fault-runs.md#the-runs-for-090) say on which commits it was checked, and [what did not hold](#what-did-not-hold-as-written) follows below.

A name in quotes is a rule of the [fault runs](../docs/faults.md#what-is-checked), as `tools/faults` prints it. A class is a test of the suite; those were matched by their names, their methods' names and
[the table of false passes](../src/test/false-passes.md), and were not read. A *scenario* is one of `tools/faults fleet`, which holds every answer to the generator's, but keeps no record that bugs could be planted in.

## The four central promises

| Promise | In the fault runs | Left to other tests |
|---|---|---|
| 1. VERIFIED only if each source key is in the archive once, with equal content, and no other key is | "no wrong VERIFIED" | Types, encodings and large files: `OracleTest`, `VerdictRulesTest` |
| Otherwise MISMATCH, with the offending keys | "right offenders": exactly those keys and kinds | |
| … up to a cap | Never reached | `VerdictRulesTest`, `OracleTest` |
| 2. A verdict is bound to a manifest of files and checksums | "re-reads agree" on its root; "released files"; "true manifest" | Its tree: `ManifestTest`, `EvidenceTest` |
| Each file counts once | "no wrong VERIFIED", by the row counts; "true manifest" | |
| A changed, late or removed file voids it | "no pass after a change", "change recorded" | |
| … for good | "void kept" | |
| 3. A verdict survives the crash, pause or partition of a minority | "verdict kept", "no void without a change" | |
| … and reads the same afterwards | "re-reads agree", "same certificate", "linearizable reads" | |
| 4. Never wrongly VERIFIED under failures | "no wrong VERIFIED" | `SimulationTest` |
| Finished work is not redone | "finished tasks not redone": scans only, by the product's own counter. A wipe of the work store and a bad worker excuse some. | `RestartTest`, `LostWorkerTest`, `SimulationTest` |

## What failures may cost

| Promise | In the fault runs |
|---|---|
| Killing, pausing, cutting off or restarting a node may cost time, but never a right answer | Every rule of safety, under each of those |
| A node with an old or empty disk catches up before it votes or answers | "verdict kept", "void kept" and "linearizable reads", after `… and outvote` and `… and restart all`. Votes are not seen from outside: those are left to `LostDiskTest` and the Spin model. |
| What was confirmed as saved is never lost | The "kept" rules, also across power losses of every control node. Beyond a minority of old disks it is not promised. |

## Other promises that the fault runs check

The runs for 0.9.0 left out full and hung disks, clocks, pauses of minutes and separate machines. Those rows rest on earlier runs.

| Promise | Rule |
|---|---|
| A release, a run's number and the history are kept | "release kept", "runs kept", "history kept" |
| Nothing is reported before a majority has flushed it | Those and "linearizable reads", across power losses on separate machines |
| A deposed leader answers nothing, though a read writes no entry; no follower answers from its own copy | "linearizable reads" |
| `certificate`, `check` and `release` list the stores again | "no pass after a change" |
| `release` prints exactly the covered files that are still there, and may be repeated | "released files", "same certificate" |
| Released files may be deleted one by one, and a wipe voids no half-deleted shard | "no void without a change" |
| After the deletion, the archive is held against the released digest | "no wrong VERIFIED" |
| A released row that is dropped, altered or swapped on both sides leaves no VERIFIED | "released rows kept", with a client that does this throughout |
| The signing key survives, and signs each certificate and receipt for its job and shard | "same key", "genuine documents" |
| A minority with old or empty disks catches up, also across a restart of all | "progress", and all of the above |
| So does one with damaged files | The same |
| A dead, paused or cut-off worker neither counts twice nor holds up the job | "no wrong VERIFIED", "progress" |
| A wiped work store changes no verdict, and one `verify` rebuilds it | "no void without a change", "progress" |
| So does a damaged one | The same |
| Until then, the gate fails | "no pass without a manifest" |
| A majority that runs and reaches the work store answers within 20 s | "a majority answers", throughout each run on one machine, counted from when its nodes listen; `… one beside …` also demands a certificate. **[Broken once](#what-did-not-hold-as-written),** after a recovery. |
| … but not if only the absent nodes have the last entries | The "kept" rules, in `… and outvote` |
| Without the lost nodes' marks, or with an empty majority, there are no answers, and the latter sets `needsRecovery` | "no answer without a majority", "progress" |
| A worker exits with 0 on SIGTERM, within the 30 s that a supervisor should allow | "a worker stops cleanly", for workers that have joined |
| Under `archive.live`, files of other shards or beyond the range void nothing, nor does an unreadable one | "no void without a change" |
| … a late copy in another shard's folder, a compaction or an unreadable file stops the gate | "no pass after a change", "right offenders" |
| … and a run ends with verdicts beside a writer that compacts | "progress", "no refusal without a cause" |
| Only rows in the `range` count, and a file with another row is never printed | "no wrong VERIFIED", "right offenders", "released files" |
| No row is lost by deleting what `release` prints, or removing what is called `extra` | "no row lost by advice", under random edits of the job |
| `audit` fails if a released row is lost | "an audit finds each loss" |
| An edit of a released job's range or columns exits with 2 | "released terms kept" |
| Each refusal has its code | "no refusal without a cause" and "void kept" match codes |
| A recovery voids every verdict | "a recovery voids all" |
| A node that has named a newer log does not recover | "no answer without a majority", in `recover on the wrong node` |
| A machine can be replaced under a new name | "progress", in `lose … and replace` |
| … with no restart of the others, or of workers | "progress", in `replace … without restarts` |
| With a node down and a work store that takes no writes, reads go on and writes fail | "a majority answers" and "progress", in `fill work store beside …`. The 10 s are not timed. The reply names the work store; only the leader's log has the store's own error. |
| A manifest stays while a verdict, a release or an event names it | "manifest kept": each run ends by reading every node that a history names, and no gate may say `manifest-lost`. A job that met a wipe is excused from then on. |
| `forget` deletes a job's manifests, but no page that another job shares or that is released meanwhile | "progress" and "manifest kept", in `… amid forget` |
| A majority that is killed or paused answers nothing | "no answer without a majority" |
| A majority carries a whole job while the others stay down, cut off or hung | "progress", in `… for a whole job` |
| A follower acknowledges nothing that still waits for its disk | The "kept" rules, in `slow disks and outvote` |
| A node whose log hangs for a minute exits | "progress", in `hang disk of … for minutes` |
| A follower that is away or needs a snapshot does not fill the leader's heap, and catches up | "progress", in `… amid a snapshot` and `… across snapshots` |
| A full disk stalls work and says why, also across a restart | "a full disk only stalls", "progress" |
| A node paused for minutes comes back | "progress" |
| Safety rests on no clock | All rules, under clock jumps |
| A file that does not parse leaves its shard, or in the archive every shard, without a verdict | "no wrong VERIFIED", "right offenders" |
| No secret is in a log, a reply or the work store | "no secret shown" |
| Exit codes fit the verdicts; no request crashes a node | "exit code", "no crash" |
| Answers pause only briefly when the leader is lost; a node without a majority says so | Timed by `tools/faults failover`. No rule holds a run to less than the 20 s. |
| Each pass of the gate records an obligation, which only an act ends | "a gate obliges", "obligation kept", "only an act ends an obligation" |
| Acts and audits are signed and kept, and a repeat under one key takes effect once | "act kept", "audits kept", "genuine documents", "a repeat is the same act" |
| Audits pass before, during and after an erasure or a redaction, and any other loss fails them | "an audit finds each loss", "no refusal without a cause", "an erasure counts its rows" |
| A top-up passes only if the archive has the earlier rows and the late ones | "no wrong VERIFIED", "no release without its rows" |
| A gate needs a waiver only for a table whose owed rows are out of reach | "no refusal without a cause" |

The checker catches all 93 planted bugs of `tools/faults plant`, which `FaultRunTest` runs. These doctor the record, not the product.
[Three bugs in the product](fault-runs.md#three-bugs-planted-in-the-product) were caught too, as were [two earlier ones](fault-runs.md#two-bugs-planted-in-the-product).

## The mechanisms of 0.9.0

| Promise | In the fault runs | Left to other tests |
|---|---|---|
| A gate reads only the new files of another job's archive, and still notices any loss there | "no pass beside a loss", with `--catalog` | The number of reads: `CatalogTest` |
| A lost, damaged or stale catalog costs only reads | That rule, "no refusal without a cause" and "an audit finds each loss", with `--catalog` | `CatalogTest` |
| `audit --reread` finds a deleted or overwritten file at once | "an audit finds each loss", with `--catalog` | |
| … and silently damaged bytes within one turn, and `oldestRead` is true | Never met, since a write to a local file changes its version | `RollingAuditTest`, `RereadRuleTest` |
| A later range skips only unchanged files that lie outside it | "no wrong VERIFIED", "no refusal without a cause", with `--catalog` | `SkippedFilesTest` |
| A top-up reads only some files, and passes no key that is owed already | "no wrong VERIFIED", with `--catalog` | The reads: `TopUpTest`, `SingleErrorTest` |
| The members change without a stop, and lose no verdict to kills, cuts or old disks meanwhile | Every rule, and "members kept", in `change members …` | `MembersTest`, `RandomChangesTest`, the Spin model, and the scenarios `grow-to-five` and `replace-revoked` |
| A removed node takes no part, even with an old or empty disk | "a removed node answers nothing", "progress" | Its votes: `MembersTest` |
| Three to seven nodes remain, and no name is reused | Never tried | `MembersTest` |
| One error in a worker passes no differing rows, refuses no shard, reports no loss and spoils no erasure | Every rule, in `bad worker flips single hashes` | Errors elsewhere than in a row's hash: `SingleErrorTest` |
| A worker that goes on miscomputing or misreading gets no sound row listed, and no sound file refused | "right offenders", "no refusal without a cause", in `bad worker … throughout`. **[Broken, and partly mended](#what-did-not-hold-as-written).** | `OutvotedWorkerTest`, and the scenarios `worker-flips-…` |
| … and is named and set aside | No rule | `OutvotedWorkerTest` |
| A run waits out an outage of a store, a catalog or a database, and resumes by itself | "no refusal without a cause" and "progress", with `--servers`, for some seconds | For minutes, and expired keys: the scenarios `input-outage-…`, `work-store-…` and `keys-…`, `UnaidedRunTest`, `FailingFleetTest` |
| A worker saves its work on SIGTERM, and workers that keep dying get no file refused | The files are too small to show it | The scenarios `lives-…` and `half-…`, `UnaidedRunTest`, `SavedScansTest` |
| A sound ledger descends from every checkpoint that it has issued, so no fault raises a false alarm | "checkpoints kept", in every run | `RolledBackClusterTest` |
| After a rollback of all disks and the work store, gates and audits exit with 3 for an account that saw a lost release | "no pass on an old ledger", with `--rollback` | Lost acts, revocations, copies, bundles and `--state`: `RolledBackStateTest`, `LineageTest` |
| The gate needs two workers to look at a store that may have replicas | Met with `--servers`, but no worker sees an older copy | `SecondWorkerTest` |
| Silent and slow workers are named, and `waiting_tasks` follows the queue | No rule | `FailingFleetTest`, `ApiServerTest` |
| A slow request is repeated, and the requests can be capped | No rule | `HedgingTest`, `RequestCapTest`, and the scenarios `s3-…` |
| The gate refuses a replicated deletion, a dead key and an expiring archive | Never met | `KeysAndReplicasTest`, `ExpiringArchiveTest`, against an imitation of Amazon |
| Erased rows that return fail audits and `verify` | Never met | `ErasedListTest`, `ReturnedRowsTest`, `RandomOperatorMovesTest` |
| A job that owes rows takes another archive only with `--moved` | Never met | `ArchiveMoveTest` |
| One waiver answers one kind of risk | Only last copies are waived | `WaivedRisksTest` |
| `delete-released` deletes no changed file and no archive | The runs delete by name | `GuardedDeletionTest`, `SwappedSourceTest` |
| CSV, tables without a unique key and tables without a shard column are compared exactly | Never met | `CsvPropertyTest`, `CsvJobsTest`, `RepeatingKeysTest`, `RandomTwinsTest`, `OriginTablesTest` |
| A database's rows are deleted only if they are the certified ones | The runs release tables, but run no script | `GuardScriptTest`, `GuardedDropTest`, `ExchangePartitionTest` |
| What one engine misreads is a warning or a refusal | Never met | `ReadBackTest`, `EnginesReadBackTest` |
| Bundles are complete, encrypted, and restore in any order | Never met | `CompleteBundleTest`, `SealedExportTest`, `RandomRestoresTest` |
| The release archive names its libraries' licences | | `ReleaseArchiveTest` |
| A control node's memory, and a core that makes one error in every worker | **Nothing.** The manual promises nothing of the first. | |
| The speeds and sizes in the README and the manual | **No test.** They are measurements, each with its own entry. | |

## What earlier releases stored

The fixtures in the suite were written once. So a script, which is not kept, also had real builds of 0.1.0 (`f9fe302`), 0.2.0 (`1098d63`) and
0.3.0 (`22c1161`) each make a `--state` and a cluster, with a MISMATCH, a void, a released and deleted shard, certificates and a bundle.
`3ed3149` then opened them, in 70 steps for each release, and all passed. **This check did not repeat that for later releases,** and leaves them to the suite's fixtures.

- The status and the public key were the same. `check` asked for one `verify`, and then passed the old certificate, byte for byte.
- The void certificate stayed void. The old MISMATCH was voided and given again, with the same manifest and keys.
- `inspect-evidence`, `audit`, `audit --bundle` and `restore` took the old documents, beside a new release too. Both audits then found a removed file.

The first try, on `78d675c`, found that `inspect-evidence` knew a bundle only by the ending `.zip`. That is mended.

## Promises that were tried through the command line

These need a failing store, a lost entry or an idle cluster, which the fault runs do not offer. A script, which is not kept, tried
each on `c79f52f`, mostly against `cluster up`. All held. **They have not been repeated since.**

| Promise | Trial |
|---|---|
| A failure to read a file again voids nothing | A proxy before MinIO answered 403 or 500 during an `audit`, and 403 for either side after a wipe. |
| An unreadable archive file shuts the gate until it has been read | `check` and `release` failed. `check` still failed after a restart of all with the store mended, and passed after one `verify`. |
| `status` and a metric show that doubt, and `status` exits by the verdicts | |
| With S3 down, verdicts stay, a run waits, and `status` says why | Resets, 503 and silence. `check` exited with 3 after 19, 16 and 46 s. |
| After 10 minutes the shards are refused, and the next `verify` keeps the finished scans | 613 s; it read no source file again. |
| With the work store down, a run and a `check` wait | For 100 s, and then both passed |
| An endpoint that has never answered is refused | |
| A saved manifest, copied back after a wipe, opens the gate of a half-deleted shard | |
| An old majority gives no answers, and a recovery revives no certificate | All three disks were put back to before a void. After `--recover` all was void, and the key was the same. |
| An archive cut down to a half-deleted source does not pass; a late file still voids after a wipe | MISMATCH, and REFUSED |
| `manifest --out` leaves nothing when it fails | |
| An absent archive folder is refused by name | |
| Without a worker, `verify` waits and says so, and the gate exits with 3 after 30 s | It took 31 s. |
| A run goes on when its `verify` is killed, and redoes no finished work when nodes are | 20 million rows a side, through kills of one worker, one control node, all workers and all control nodes. It gave the generator's answer, and counted the same bytes read as a calm run. |
| `cancel` stops a run that is under way | |
| The cluster voids by itself every `--relist-every` | |
| `cluster up` exits with 3 at once if a node is paused, or only a recovery can help | 1 s and 6 s |
| `progress.activity` moves during a run | |
| `--state` resumes after a kill, and refuses a damaged file by name | Five kills; one flipped bit in each file |
| `--state` on a full disk fails, naming the folder | On `62ce9e4` it named none, which `29f6dcd` mended. |
| A cluster of either earlier release upgrades, and its releases then outlast a wipe | |

## What did not hold as written

For 0.9.0, no run passed a wrong shard, gate or audit, and none lost a verdict. [These did not hold](fault-runs.md#the-runs-for-090):

- A worker that went on miscomputing had sound rows listed as altered, and one that misread had sound files refused. [Both are mended](bugs/bad-worker-bears-out-inherited-scan.md).
- While a worker misreads or miscomputes, a run can still end with a refusal. That is a known issue.
- In a cluster that had been recovered, a blank node asked for no voucher, so a running majority could not be brought back by the manual. That is one too, as is a `members add` that blames the work store.
- A gate advised `--waive` where it should have said `try-again`. [That is mended](bugs/changed-file-advises-a-waiver.md).
- After a wipe of the work store, gates needed a waiver for one sound table. [The cause is not known](fault-runs.md#open-after-these-runs).
- On starved cores and beside dozens of jobs, gates took longer than the runs' clients wait. The manual promises no time for a gate.

On `50a4453`, a finished scan of a live archive [was redone once](fault-runs.md#a-live-archives-chunk-was-read-again). That is mended.

The runs after 0.3.0 found [four faults](fault-runs.md#the-runs-after-030), which are mended. On `ce67a85`, fail-over from a deafened leader still took over two seconds.

On `c79f52f`, fail-over from a deafened leader took 2.3 s at worst on three nodes, and 2.1 s on five. Under load,
harm to a minority [three times cost 6 to 10 s](fault-runs.md#still-open).

On `0fdc21d` these three did not. The manual or the product has since been changed for each.

- **A wrong clock costs more than wrong times.** S3 signs requests with the time, so MinIO refused the nodes whose clocks were an
  hour off. Shards were REFUSED, and a leader wrote no high-water mark. No verdict was wrong. The runs on one machine use
  folders, and could not have shown it.
- After a wipe, `manifest` of a half-deleted shard says that `verify` rebuilds the evidence. The pages of a deleted source cannot
  be rebuilt.
- Where only `--recover` can help, `cluster up` says so, but waits two minutes before it exits with 3.

## Promises about failures that neither checked

| Promise | Left to |
|---|---|
| Snapshots bound the log | `ReplicatedLogTest`. The runs send snapshots, and do not measure the log. |
| A follower that stays behind loads its disk anew | [Its own tests](stuck-follower.md) |
| A leader that commits nothing for 3 s steps down | `StalledLeaderTest` |
| A leader drops what it queued for a follower that is silent for 10 s | `SilentPeerTest`. The runs passed before that change too. |
| Members of an old epoch close once they see a recovery's mark | `LostDiskTest` |
| An overloaded store gets fewer requests | `OverloadTest` |
| Leases end after 5 s, the last tasks run twice, and a task that kills workers is refused by name | `LostWorkerTest`, `SchedulerTest` |
| Dead scratch is removed | `DamagedStateTest` |
| A run removes the manifests that have left a history; nothing is removed after a restore or recovery | `EvidenceRemovalTest`. Under the load some other job nearly always has a run, so little is removed there. |
| A bad archive file, or other bytes under one version, puts every job with that file in doubt | `SharedFindingsTest`. The fault runs have no store that fails a read or changes bytes under a version. |
| A leader that alone cannot reach the work store gives way | `MajorityTest` |
| An old member cannot overwrite a recovered node's mark; a node that moves with its disk is not followed | `LostDiskTest`, `ReplacementTest` |
| One wrong bit hides no row from a list of keys | `HiddenRowsTest` |
| A copied `--state` counts as restored; a copied or renamed released folder is recognised | `CopiedFoldersTest` |
| What every earlier release stored opens, and its kept scans are not reused | `UpgradeTest`, `StoredFormatsTest`, `OldBundleTest` |
| S3's lost pages, short bodies and silences | `S3FaultsTest` |
| A released shard passes again on the proofs that rest on a manifest | `ReleasedShardTest`, `SimulationTest` |
| `--state` survives a power loss | `LocalLogTest`. One real loss, just after a release and a void, was last tried on `0fdc21d`. |
| What a control node's wrong clock costs against S3 | **Nothing** on this commit. A worker's was tried on separate machines, and it was set aside. |
| A revocation takes effect at once | `RevocationTest` |
| `restore`, and edits of the key, `optional` or `names` | `RandomOperatorTest`, `RestoreOnClusterTest`, `ProtectedRowsTest`. The fault runs do none of these. |
| A store that returns wrong bytes, throttles or expires objects | `SimulationTest`, `AmazonTest`, `DeletableFilesTest` |
| A task that was handed back on SIGTERM counts against no file | `FailingFleetTest`, and the scenarios `lives-…`. The fault runs' tasks last milliseconds. |
| Recoveries, and replacements under a new name, on separate machines | **Nothing.** They ran on one. |
| A node that loads for 15 minutes exits | `WatchdogTest` has the mechanism. **Nothing** waits that long. |
| A write that a power loss tears within a block | **Nothing** real: the losses dropped whole blocks. Flipped bits stand in for it. |
| Pauses and partitions while large inputs are read | The scenarios `zone-lost`, `leader-deaf`, `workers-deaf` and `worker-slow-cpu` |

## Promises that are not about failures

| Promise | Checked by |
|---|---|
| Differing rows pass with a chance under 2^-84 | An argument, [model-reviewed](hash-review.md); `RowHashTest` holds the code to its definition |
| Equal values are equal however they are stored; nothing is guessed or rounded | `EqualValuesTest`, `ReaderPropertyTest`, `OtherWritersTest` |
| A file that cannot be read exactly is refused by name, within bounded memory | `DamagedFileTest`, `HostileFileTest` |
| Paths, shard rules, waves, `init` and `plan` | `LayoutTest`, `ShardRuleTest`, `JobFileTest`, `InitAndPlanTest` |
| A repair reads only what changed | `ChangeTest` |
| Audits pass compaction and find damage, also from a bundle | `ReleasedShardTest`, `AuditCommandTest` |
| Evidence can be tested without shardproof | `EvidenceTest` |
| Roles, TLS and revocation; no secret in a log or on a command line | `AccessTest`, `LocalClusterTest` |
| The API is as described; stored formats stay readable | `OpenApiTest`, `StoredFormatsTest` |
| The walk-through works as written | `WalkThroughTest` |
| Input is never written or deleted | No rule of its own. In a fault run, such a write would break "no void without a change" or "true manifest". |
| It runs on aarch64, and on Amazon's S3 | **Not checked here** |

## Before the first release: three changes to tests, reviewed

**The exception for a wiped work store was wider than the docs.** It excused any void from the first wipe and the first
deletion to the end of the run, though a wholly deleted source must keep its verdict. It excused a refusal even before the
source had changed. Both now end where the docs do. It is still wider in one way: it does not notice that a `verify` or a new
release has rebuilt the manifest.

Testing that case apart found a real gap. Release a shard, change the archive, verify, wipe the work store while the source is
whole, verify again, and delete one released file: the shard is REFUSED. Without the change of the archive it stays VERIFIED.
The docs had said that `verify` cures a wipe. It errs on the safe side, and a new `release` before the deletion cures it, so
[the manual](../docs/deleting.md#late-rows) now says that, and a test holds the cure. One of the
15 voids that the exception excused in the final runs was of this kind. Both the gap and the exception are
[gone since](released-rosters.md).

**The load finishes a deletion before its last `verify`.** That is the documented cure, and fair. But it came with an extra
`verify` that nothing judged: it could hang or refuse for any cause, and the last one would hide it. That one must now decide
every shard, except one that is refused for its release while it is half deleted after a wipe.

**The replaced cases of `ReleasedShardTest`** are stricter than the old ones. Every void is still asserted, and offenders are
compared exactly. They did not try the gate on a refused shard, or the old certificate once the shard was VERIFIED again.
`theLedgerAloneSufficesAfterTheDeletion` would have passed a void followed by a new verdict. All three are now asserted, and pass.

## Mistakes and false alarms

- **The fault that damages a log's files at first damaged none**, and passed: it looked in the wrong folder. That showed because it
  records each file that it harms. It now fails if it finds none.
- **A node "exited by itself with 129"**, in a rehearsal and later in the first two timings of fail-over on `0fdc21d`, which broke off
  and were repeated. Each time, the shell that had put the run in the background had just ended, and the node got SIGHUP. Keep
  the shell, or use `setsid`.
- **Three machines set their logs aside as damaged after a power loss.** Each had been rolled back since its last one, by a copy that
  nothing synced. Those that had been wiped, and had written their own files, kept them.
