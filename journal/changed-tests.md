# Tests that were changed or removed

**Problem.** Whoever changes the code and its test together can loosen the test without noticing. So each such change was
read by a model that had not written it (model-reviewed), with one question: is it as strict as before?

## Since the first release

The subject is `git diff f9fe302 --diff-filter=MD -- src/test tools/faults`. No file was removed. Added cases, the load test's model
of costs, and calls that only follow a new signature are left out. The findings come from reading; no bug was planted for them.

| Change | Finding |
|---|---|
| `LostWorkerTest.aLostObjectCostsOnlyTheScanThatMadeIt`, twice: the page is deleted only on the scan's own thread, and evidence is listed without a walk | As strict. Both mend the hook, which could fire on another task's write or trip on a draft. The three assertions are unchanged, and one of them shows that a page was deleted. |
| `ReleasedShardTest`: a half-deleted source keeps its verdict through a wipe | Stricter. The old refusal is still held for a release with neither roster nor manifest. |
| `ReleasedShardTest`: the case that needed a new release after a wipe and a compaction is gone | The rule is gone too, but so was that release after a wipe. **Restored**, at the end of its successor. |
| `VerdictRulesTest`, `ChangeTest`: an absent archive folder is REFUSED, not MISMATCH | Follows a change in the changelog. An empty folder keeps the old assertions. |
| `LedgerTest`: the refused format is 3 | As strict. |
| `ManifestTest`: arrivals and removals are asserted apart | As strict. |
| `RowHashTest`: the test of carries goes through each kernel | The same sums, and every case now runs on both kernels. |
| `RunsTest`: the progress line has two more counts | Still compared whole. |
| `LostDiskTest`: its set-up moved to `TestCluster` | The same writes. |
| `RandomFaultsTest`: every second read is confirmed, without a barrier | The same rule now holds both kinds of read, each half as often. |
| `ControlPlaneLoadTest` also releases | The release comes after the figures are taken, and their limits are unchanged. |
| Simulation: the planted bug `ROSTERS_FORGOTTEN` drops the rosters of released shards, not always those of shard 0 | No rule for the product is looser, but the bug is easier to catch: the same invariant, within the same 1,000 seeds. The old form mostly kept shard 0 from being released: 6 seeds in 2,000 caught it, and none of the first 1,000 after an unrelated change. Now 13 in 2,000 do. At `acd0270` the old form was still caught, by 7 seeds in 3,000. |
| Load test: modelled tasks count their reads and pages while they wait | Looser for "seconds without visible progress", and true to the product, which counts each read and each listed name. Figures from before `7841b21` do not compare. |
| Fault checker: every refusal needs a cause in its own generation, and a void needs a write that no listing had already seen | Stricter. |
| `LocalClusterTest`: two refused starts before the recovery. `CatchUpTest`: its hook moved to `Hooks` | Stricter, and the same. |
| Simulation: no excuse for a void after a wipe or a read error; a new invariant that released rows are kept | Stricter. |
| Simulation: a source file rewritten with the same bytes no longer counts as lost | Looser, and right: its rows are all there. |
| Simulation: at the end, a larger new export may be VERIFIED or REFUSED, unless the release's archive files are all kept | Looser, on progress only: the model does not follow the two proofs that rest on a later verdict. `aCompactionAndLateRowsPassOneAfterTheOther` demands VERIFIED under each. |
| Fault checker: no excuse after a wipe, and the load no longer finishes a deletion to get a verdict | Stricter. |
| Fault checker: a void is excused if a recovery lies between the verdict's last sighting and its end | Needed, since a recovery voids all, which a new rule demands. Without a recovery nothing is excused. |
| Fault checker: a released shard may also be refused if its sides were equal without one of its first rows | Looser only where the load now rewrites released rows, and there a new rule forbids VERIFIED. |
| Fault checker: a damaged work store excuses redone work, as a wiped one does | Applies only to that new kind of fault. |
| Fault runs: more kinds in the default deck, and pages of 1,000 rows | No rule changed. A seed deals other faults than before, and each old kind comes a little less often. |

The reader's own changes had no second reader: `StoredFormatsTest` runs every case on format 2 as well, and `GeneratorTest` builds
the same options without three copy methods. And the new `aListingTaskShowsItsFilesBeforeItEnds` timed out in one full run. A
phase counts activity from its first tick, so a listing that is reported sooner shows as nothing. Delaying that tick reproduced
the failure. The test now holds the listing until the first tick, passes under the same delay, and asserts what it did before; a second
model read that change and agrees. `ChunkSizeTest` went with the rule that it tested.

## The last changes

Read by another model, which had written none of them: every file of `git diff 1098d63 62ce9e4 --diff-filter=MD -- src/test tools/faults`, the
two tests replaced after `9f66403`, and three later commits. Rows above are not repeated. None was found looser.

| Change | Finding |
|---|---|
| `SessionTest`: the test of a barrier before early scans gave way to one of a listing that waits | Stricter. It goes through two replaced sessions and a real listing, and demands that the chunk is known and scanned. It fails if the wait skips a session, or if the old session does not flush; both were planted. |
| `LargeInputTest`: the shared second read has a job of 16 GB in place of 64, and exactly 9 tasks in place of over 6 | Stricter in the count, with the same offenders and reads. Only the archive is read in parts here; [large seeds](simulation.md#large-seeds) may cut either side. No test fails without the rounding of a part's size to a power of two, which only saves work. |
| `DamagedStateTest`, `StatusPageTest`, `ApiServerTest`, `JoinTest`, `ReaderFuzzer` | Only assertions were added. |
| Fault runs: a node that named a newer log is no longer restarted without `--recover` | Stricter: the node must drop the option by itself. |
| Fault runs: a node whose disk hangs may have exited | Only under that new fault, which demands the exit. |
| Fault runs: the load's own writes wait up to 240 s for a stopped S3 server | No limit of the product's. A write is recorded from its first attempt to its last. |
| Fault runs: a connection's owner is found by `sock_diag` (`e2375bf`), after seed 602 had no leader for 240 s | As strict: no limit, seed or rule changed. A cut held in both directions for a Java client, on IPv4 and dual-stack sockets. The diagnosis is sound. In a repeat the old lookup stalled every link for 2 to 14 s, and an election times out after 0.6 s; the new one stalls 0.04 s at most. The stall was not measured in the failed run itself. As before, a connection whose owner is not found is not cut. |
| Fault runs: no reply while a majority is killed or paused (`99f3f3a`) | Stricter. |
| `OverloadTest` failed, and `Throttle` was changed (`0c31ca6`) | The old cases are untouched, and one is new. The change can only cost speed. In a model of 2 million answers, random 503s never reached its lasting fall at one in ten, every 160,000 at 15%, and every 1,060 at one in five. |

The product's changes of `9f66403..62ce9e4` were read for a wrong VERIFIED, a miscount, a lost void, redone work and a hang. The one
finding is [a limit](task-sizes.md#second-reads) on reusing second reads. A further model read this reader's own changes, without
running them:

| Change | Finding |
|---|---|
| S3's streams end through `Parallel` (`d2eeb44`) | The same order of waiting, ending and unwrapping. The message of an interrupted download no longer names the file. |
| `Alarms` and `Stalls` (`190fad0`) | The same conditions, bounds included. |
| The simulation's large seeds (`40fb17c`) | Only adds. Other seeds draw the same random numbers, and keep every assertion. |
| The invariant on the judge's own checks, and a case of `SessionTest` (`765635c`) | Stricter. The invariant matches three of `Judge`'s reasons by their words, so rewording one would silently weaken it. |

## Before the first release

These were changed by their authors after a failure.

| Change | Finding |
|---|---|
| `SplitSimulationTest` allows each small zero-padded shard one more split | Looser, but only on the number of requests, and [for a stated reason](splitting-ranges.md). The allowance also covered large shards. These now have a case of their own under the first limit, and pass it. |
| SeaweedFS has its own backslash case | Justified. That server renames the key when it is written, and the case asserts just that. Local folders and MinIO, through the same S3 client, keep the strict case. |
| The oracle expects REFUSED for a shard folder without a data file (`0ccf9fd`) | Justified: such a shard must be refused, the oracle derives it from its own list of files, and it checks the reason. |
| The log's test of damaged files became one for each file (`ce0becc`) | Stricter for single files, but it dropped the case in which every log file is damaged. That case is back, and passes. |

## A snapshot that was tiny

`CatchUpTest.aFollowerCountsTheBytesOfASnapshotThatIsStillOnItsWay` failed in 37 of 40 repeats on a crowded machine. We suspected a reload that resets the count, but the logs showed none. The test's machine drops the padding of its entries, so the
snapshot had under 2 KB, and the test passed only on padded entries that followed it. Its snapshot now has 800 KB, of which over 256 KB must be counted on the way.

## A follower that was stopped too early

`LeaderLosesInputTest.aFollowerThatIsDownHoldsUpNoPin` failed once, after control nodes had begun to hold their first election at once. It waited for a leader, and then stopped a follower.
The third node had not yet joined, so it had an empty disk and no mark, and rightly waited for the stopped one: nothing tells it from a node that has lost its disk. Two of three nodes were thus out, where the test means one.
For one release it waited until every node was healthy. It is back as it was, since [the product now does that waiting](bugs/new-cluster-cannot-lose-a-node.md).

## The tests that 0.7.0 had loosened

Each was put back, or read by a model that had not changed it.

| Test | Outcome |
|---|---|
| `LeaderLosesInputTest` | Put back, and [the product mended](bugs/new-cluster-cannot-lose-a-node.md). |
| `ServerLimitsTest` | Its 7 s are back, and [the product mended](bugs/lost-slice-waits-for-two-leases.md). |
| `TimerListingTest` | Back in the fast tier, and [the product mended](bugs/busy-jobs-share-no-listing.md). |
| `MajorityTest` | Its assertions never changed. Classes still do not overlap, which they did only by accident and with one fork. A new case forces [the hitch](bugs/leader-resigns-at-a-hitch.md) instead. |
| `busy-restart` | Put back beside the milder kind. It is a measurement, and [still misses 20 s](cost-of-faults.md). |
| The simulation's exemption for a proof's sum over a misread file | Right. Such a sum must be dropped, so the old check demanded a false pass. The exemption needs a bad read of that very page since the task was assigned. |
| The fault checker's excuse for a voided list | Right. A list that lets rows go must be voided once the other copy is no longer proved. The excuse needs such a list, a write to another archive in that span, and that cause in the history. |
| `ErasureUnderChangeTest` | Right. The removed cases demanded that an erasure follows a guess by path, which passed an unrelated table's loss. The partial copy is still tested, and must now fail its audit. |
| `RestoreRuleTest` | An expected failure demanded that a restore drops a stale remainder of 0.7.0. `FormerStoriesTest` plays that story on a real ledger, and demands a refusal. |
| `SpeltOutFolderTest` | As strict. An erasure now stays open longer, and the test asserts exactly when it closes. |
| `ControlPlaneLoadTest` | **Not put back.** Its old workload, `--writes=1`, passed once by hand, but takes 134 s in place of 34. The old bound of 250 requests is missed under both, with 311 and 319. Three quarters of those are the gate's [repeated listings](work-follows-the-change.md). |

## Tests of the fixes that were replaced

A model that had changed none of them read each replacement, and accepted it.

| Test | Why |
|---|---|
| `ControlPlaneLoadTest` | A gate now lists other tables' archives. Its own requests keep their bound of 400, and the others' must be exactly 122. Against 0.7.0, the sum is [a raised limit](no-guess-at-the-gate.md). |
| `RestoreRuleTest.soItDoesAfterAFurtherErasure`, an expected failure | It demanded that a join drops a stale remainder. The upgrade refuses instead, which `FormerStoriesTest` shows on a real ledger of 0.7.0. |
| The expected failure for a restored hash key | It demanded a new key at every restore. `StolenKeyTest` demands one only under `--key-stolen`. |
| The random operator's oracle | It now lets an erasure stay open while an overlapping one is, and lets the gate refuse the export of an erased late row. Both follow documented rules and excuse no pass, but the first is wider than it need be. |
| `SupersededNodesTest` | It [took the first node's log for the newest](bugs/superseded-node-drops-recover-in-silence.md). |

A later reviewer objected to three more.

| Test | Outcome |
|---|---|
| `writersInOtherShardsHoldUpNoAct` | Its successors audit first and erase nothing after the acceptance, so they are weaker. It is back beside them with its old steps, and passes. |
| `GateNewsTest.itEndsAlthough...` | It passed without the fix whenever a run took over 2 s. It now waits for each run, unless the leader says that runs wait, and demands that one really did. A first version that trusted this notice still passed with the wait cut out of `JobDriver`. Today's fails then, and also if the gate asks for no lull. |
| The fault run's waiver for its wide jobs | The checker let any fault of a store excuse it. Now only an earlier recovery does. The planted bug for this is missed without the new rule. |

`MonthlyWavesTest` failed twice, each time by exactly one file that was fetched again. I blamed load, a repeated request and a straggler's copy in turn, and all three were wrong. The archive's index takes one absent key in 45,000
for a present one, and the test looks up 3,040 under random hash keys, so it failed one run in 15 by design. It now sets such files apart, only in the damaged shard and the month's own files, and allows four in the year. A drill-down that fetched one needless file a month still fails it.

The simulation's seed 467 met a case that its model lacked, once a fix had shifted the random draws: a half-deleted source gains a file whose rows all lie outside the range. That is a top-up of no rows, in 0.7.0 too.
The model now demands of any top-up that the archive has exactly the released rows, and the source no others.

`RandomFaultsTest` failed once before its first fault, in term 1, with all nodes open and within one entry of each other. Its set-up waited for every node to equal a copy of the leader's entries, while its clients were already writing.
One entry between the copy and the comparison made that impossible for good. The set-up now waits until every node begins with that copy. The clients, faults, seeds and limits are unchanged, and so is the exact comparison after the clients have stopped.

## The simulation's rule on extra keys beside a changed released source

After 0.8.0, other changes shifted the seeds, and seed 3871 of 4,000 then failed. A released shard's source had lost
an empty file, and another file had been put back with the same rows. The archive had one late row. The product said MISMATCH, listed that row
as `extra`, and said to keep it. The model demanded a refusal for any `extra` key once a released file's bytes were gone.

The promise is that a released key is never listed as `extra`, and the rule on advice lets a list stand if the release is proved in the source.
So the model was wrong: it used the files' bytes as a stand-in for their rows. It now allows such a list only if the source still holds
every released row, and then also demands that the reason says to keep the rows. Refusing in the product instead would have hidden a true key for no gain.

A second model read this change, and agrees that the model was wrong. An `extra` key is in no source file, so it cannot be a released one while the source holds every released row.
The change was too wide in one case. The files of a released top-up lack the rows of its base, so holding their rows shows nothing about those. After such a release the former rule applies again.
The second model also read the changes to `LedgerGuardsTest`, which still names every command and field exactly. Only `overtaken` has left `Subtract`, and a stored entry that has it is read without it.

## Tests that changed with the one list of advice, read by a second model

Written for 0.9.0. `StatusPageTest` and `StatusPageOnClusterTest` match the service's sentences in place of the page's, for the same shards. The page no longer counts the misplaced rows without a copy, and the test still requires exactly one marked key.
`StoredClusterTest` leaves out only the new field, which the kept answer cannot have. `BundledSlicesTest` asserts more than it did as a known bug.

`DamagedBundleTest` had become weaker, since it damaged every sealed object at once. It now also flips one bit in the ZIP file for each of them in turn, which is how the bug was first shown.
`AlarmsTest` matches the service's "Stop deleting the source", since the command line's own sentence is gone.

Five tests of the advice, the banner and `explain` had never been seen to fail. Each did once its fix was undone by hand.

## Tests that changed with erased lists, read by a second model

Written for 0.9.0. The reader had written none of them.

| Test | Finding |
|---|---|
| `ErasureTest` | Stricter on stored values, bundles and late rows. Its cases of overlapping redactions follow the new rule. It allows one more read of the tenant's file, which is the real cost of a list. `ErasedListTest` replaces the case of a lost selector. |
| `InterruptedActTest` | Nine methods went with twins, the week of grace, and redactions that overlap. But the code for twins and for such overlaps still serves ledgers of 0.8.0, and the warning about a closed twin had no test left. `FormerErasuresTest` now has one. The overlaps were only tried by hand, on a state that 0.8.0 wrote. |
| `WithdrawnErasureTest` | **Weaker, as the product is.** Four tests withdrew an erasure across a top-up, and demanded an exact audit without an acceptance. They now demand the refusal, and accept the shard, after which their other assertions prove little. Nothing tested that the refusal holds beside a gate, and [it did not](bugs/gate-overtakes-withdrawal.md). |
| `ReturnedRowsTest` | Stricter: three expected failures pass, and an `unaccounted` became a mismatch. The fourth now asserts that a hidden file closes an erasure and fails the audit once it shows. That is a limit, and no fix. |
| `OutdatedRowsTest`, `SurplusRowsTest`, `TopUpDuringErasureTest`, `ChangedTableTest` | As strict or stricter. Each follows from the rule that an erasure frees only the rows that it has read, or refuses an erased row one step earlier. |
| `RepeatedActTest`, `PartialRestoresTest` | The cases of a lost selector have successors for a lost list. The way out is `retire`, where it was a repeat. |
| `ErasureUnderChangeTest` | It had stopped asserting which erasures are open. That is back. |
| `OpenErasureRefusalsTest` | An expected failure went, whose first withdrawal is now refused. Its sound archive still has to be accepted, which the manual says. |
| `EraseCommandTest` | `retire --id` now takes an erasure, so the test demands exit 2 only with `--kept-until`. |
| The exact random operator | Stricter: it has no excuses left, and forbids every listed row. It allows a refused withdrawal only after a gate that left a listed row uncompared. |
| The careless random operator | Stricter on which rows are freed, and on whole exports. It allows a refused withdrawal after any later gate, which is wider than the rule, but its step for top-ups demands the withdrawal if no row had gone. |

Neither operator redacts two columns, or has two tables with equal keys. Each of those gaps hid a bug: [one](bugs/redaction-column-by-column.md), and [the other](bugs/list-frees-row-of-sibling-table.md).

Seed -5327 of the careless operator failed, in 0.8.0 too: a checked shard's whole export was VERIFIED beside a late row that no export had. That is no wrong pass. `erase --gone` had made the row owed, and the archive held exactly
the accepted rows and the exported ones, each once, which is a top-up. The model knew only top-ups that repeat no owed row. It now allows the others, but only beside an accepted row.
`AcceptedTenantsTest` demands a mismatch there for a further, altered, missing or doubled row. Nobody else has read that change.

## Tests that changed with the recorded keys and with audits of retired shards

Written for 0.9.0. The findings come from reading, by a second model. No bug was planted for them.

| Change | Finding |
|---|---|
| `RevokedAuditTest.aShardThatPassedAsRetiredIsAuditedAgainToo` retires two of three shards instead of all | As strict. The third shard alone would now end the pass, but the new assertion names all three, so a retired shard that kept its pass still fails the test. |
| `AlarmsTest` matches "shard 0. Stop deleting the source" instead of "Keep those of each shard that has an alarm" | As strict. It now also requires the shard's number. Its other changes are three added cases. |
| `VerifyCommandTest` | Stricter. It gains one assertion, on the advice under a doubt, and loses none. |
| `KeySampleTest` is removed | Its class is gone. `RecordedKeysTest` pins exactly which files are asked, and `KeysAndReplicasTest` finds a lone key without the help of its hour. One property has no successor: an archive of up to 128 files was asked whole. |
| `ExpiringArchiveTest.everyFileIsAskedForItsKeyOnlyIfASampleShowsSeveral` is removed | Stricter for keys that stay as they were scanned: under 10 HEADs for 400 files instead of up to 300, and one rare key is found, through the real S3 client. Keys that change on all files after `verify` are still tested. |

The lost property matters on Amazon, if one file between two others gets a new key after `verify` and that key is then disabled. The sample caught this in a small archive, and the record does not.
It is now a known bug with a test, `KeysAndReplicasTest.onAmazonOneFileThatIsEncryptedAnewIsFound`.

## Four more changes, read by a model that did not write them

Written for 0.9.0.

| Change | Finding |
|---|---|
| The careless operator's model, for seed -5327 | It is wider, and rightly so. A whole export passes only beside an accepted row, and only if the archive's other rows are exactly the owed ones that the export lacks. |
| `SimulationPromises.holdsRows` is false after a released top-up | Stricter. It restores the former rule for that case. |
| `batchesListOnlyTheirOwnShards` became `batchesSkipTheFilesOfOtherShards` | **Weaker, on purpose.** A page may now hold other shards' keys, though whole pages of them must be skipped. A listing for each shard had made 50 small shards 13 times slower. The test was written the same day, and concerns cost, not safety. |
| `ErasureTest` counts four reads instead of three | As strict. The count is still exact, and the fourth read is the new confirmation of the erased rows. |

## Checkpoints elsewhere, and rows without a list

| Test | Change |
|---|---|
| `RolledBackStateTest`, `LineageTest` | Stricter: two expected failures pass, and an outdated bundle's audit exits with 3 instead of warning. `Result.run` gives each temporary folder its own checkpoints. |
| `OnErasures.ask`, `OnNotes.acceptLoss`, both random operators, `RepeatedActTest`, `StolenKeyTest` | They run the `retire --id` that an acceptance now asks for. Their expectations are the same. |
| `FormerErasuresTest` | Stricter before that command, where a late row is now refused. **Weaker after it, on purpose:** the erased rows are put back before it, since an unreleased shard [takes them as late rows afterwards](rows-without-a-list.md). |
| `ReturnedRowsTest.manyLateRowsDoNotHideWhatAnAcceptanceHasGivenUp` | It does not run that command, for the same reason. |

A second model read these and `KeysAndReplicasTest`. The last two rows hid [a wrong pass](bugs/retire-lets-erased-tenant-return.md), and both tests have their former steps again, beside the `retire`.
`KeysAndReplicasTest` is as strict: its bound of 10 HEADs moved to a certificate, which takes the recorded keys, and a check must now ask all 400 files. No test runs a whole gate above the limit of 300,000.

## Locating keys

| Test | Change |
|---|---|
| `ControlPlaneLoadTest` | **Looser, on purpose:** the run may make 2,000 more requests to the work store, two for each bad key, since [those replace the read of a whole index](locating-keys.md). It made 36,160, against the former limit of 36,000. |
| `UniquenessTest.runsAreGatheredWhen…` is removed | A check no longer chooses between two ways. The other tests run the one way with budgets that do and do not need the disk. |
| `GatheredSliceTest` | A check's temporary file no longer passes through the store, where the test watched for it. The test now demands that a locator was used. |
| `RepeatSearchTest` | The bins have moved to the caller. It demands the count and the sum too. |

A second model read these, and planted two bugs.

- **The load's limit is 36,000 again.** The excess came from [needless copies of two tasks](bugs/first-lookups-are-made-twice.md). The model's leads now have their real size, which the leader's patience depends on.
- The removed case tested only a method that is gone. Nothing is lost with it.
- `GatheredSliceTest` is as strict about joins. But no test noticed when a temporary file's checksum was ignored, and its source had one run, so it did not notice wrong numbers of runs either. `SpillFileTest` and a new case now do.

## A misplaced row voids no list

| Test | Change |
|---|---|
| `SimulationPromises` | A misplaced row no longer excuses a void. It may only add to the reason of a list with extra rows. |
| `FencedEntriesTest`, `LedgerGuardsTest` | They name the command's new field. Entries without it must still void. |
| `UnaidedRunTest`, as reviewed | Its job assumes `one-store`, so that its one worker may release for the test of audits. Its other tests pass no gate, and so are as strict. |

## One question for each file

| Test | Change |
|---|---|
| `RecordedKeysTest` | Its class is gone. `PresumptionsTest` pins exactly which files are asked in the same three cases, and in three about dates. |
| `RetentionTest` | The two tests that counted no request on Amazon now count none for a presumption, since a question always sends one. The comparison with `keptUntil` has moved to `PresumptionsTest`. |
| `KeysAndReplicasTest.theKeysOfAnotherJobsHomeAreTriedToo` | Its bound of 9 HEADs was the bug, since that job keeps its archive for a shorter time. The bound now holds for its certificate, and in a new test for the check of a table that is kept whole. |
| `ChargesTest`, `FailingFleetTest` | They name a renamed flag and a new field. |

## Ten changes that nobody had read

Written for 0.9.0, by a model that had written none of them. The findings come from reading.

| Test | Finding |
|---|---|
| `MembersTest`: a silent newcomer was given 2 s instead of 30 | **Weaker.** The patience came from the test, so nothing showed that the real `add` ever gives up. **Restored,** beside the new case of a newcomer that refuses. |
| `ChargesTest`: the look at another job's archive asks for all shards | As strict. Its files are now dealt to the shards, so it takes all shards to seek every file, as before. The listing and the bounds are the same. |
| `RepeatingKeysTest`: the bundle's case audits before its late rows | **Weaker on progress, on purpose.** The former steps passed late rows straight after a restore, which was [the wrong pass](bugs/twins-of-a-lost-top-up-pass.md). `twinsOfATopUpThatABundleLacksDoNotPassOnItsCopies` demands the refusal without an audit, and the way out. The audit also keeps the case strict, since an open blank would refuse the twins even if the bundle had lost the released copies. |
| `SimulationPromises` | Stricter. A misplaced row excuses no void, and may only lengthen the reason of a list with extra rows. Neither form demands the advice, which `ProtectedRowsTest` does. |
| `EnvelopeTest`: the refused version is 5 | As strict, since version 4 now exists. Three cases are new. |
| `DamagedStateTest`: tallies are left out of the evidence that must stay | As strict. The tallies must instead be exactly those of the sound run. |
| `MeterTest` | As strict. The old case has the same numbers, and two are new. |
| `HedgedStoreTest` | Stricter. The hedged write goes through `Scratch`, and a cached write must now be sent once too. |
| `KeyTransferTest` is removed | Nothing is lost. It was an expected failure on a predicate that is gone. `RestoredKeysTest` moves a run of 66 MB, and `LargeBundleTest` takes one of several pieces through a real bundle. |
| `RestoredKeysTest` | Stricter. Both former assertions hold for 66 MB instead of 17, and pieces may be repeated, missing or damaged. |

## The testers' own changes

Written for 0.9.0, by a model that had written none of them. The findings come from reading, and no bug was planted for them.

| Test | Finding |
|---|---|
| `RandomOperatorModel`: a whole export passes beside an accepted loss | **Weaker in one corner, and rightly.** The accepted tenant's rows may now be in the export too. In such a shard the model no longer objects to a top-up that repeats owed rows. It still demands each exported row once, each other owed row, and no further one, so it admits no loss. |
| `RandomOperatorCustody`: a refusal may name a blank | As strict. The manual promises that refusal, and its way out must still work. |
| `RandomOperatorCustody`: a waiver names the risks | As strict about passes. The operator no longer gives a reason alone, which `WaiverScopeTest` and `WaivedRisksTest` cover. |
| `RandomOperatorDebt` | Stricter about passes, since it forbids one more form of a deleted row. It accepts a refusal of that row in exchange, as the manual says. |
| `GuardedDeletionTest` | As strict. Each former case has its data and its expected output, in a bucket of its own. The mirror's bucket may no longer fail to be made. |
| `WaiverScopeTest`, `WaivedRisksTest`, `StolenKeyTest`, `CsvJobsTest`, `OpenErasureRefusalsTest` | Stricter. Each expects further refusals, or has lost an expected failure. |
| `RetentionTest` | As strict. `PresumptionsTest` has both sides of the day of `keptUntil`. But that comparison no longer meets a real store's rules in this class. |
| `KeysAndReplicasTest` | Stricter. The bound of 9 HEADs holds for a certificate and for a table that is kept whole, and a silent source needs its name. |
| `MembersTest`, `StoredClusterTest`, `KeptStatesTest`, `OutvotedWorkerTest`, `SingleErrorTest`, `GateFaultsTest`, `EncodingTest` | As strict or stricter. Their former cases expect the same. |
| The checker: a bad worker excuses repeated scans | As strict for every former fault. The new ones get the allowance of a wipe, which is loose. |
| The checker: a `retire` explains the void of advice | As strict. The product's reason must name that very obligation, and the act must have been asked for before. |
| The checker: a gate is refused since another table's file has changed | **Weaker.** A run had failed on this, and the product was not mended. The refusal has a cause, but its advice to waive is wrong, and no rule objects to that now. The table need not have changed during the request either: any earlier write to a custodian's or a careless operator's archive will do. The advice is a known issue. |
| The faults: a recovery vouches for each node that asks | As strict as the manual. Nothing shows a node that asks without need. |
| The faults: a follower stays away until a purge | Stricter, since it must now be sent a snapshot. |
| The checker: a whole shard has no key twice, and a worker stops within 30 s | Stricter. |
| The report's longest time without a status ends with the load | It is only printed. The rule of 20 s is unchanged. |
