# Tests changed for 0.6.0

Checked by a second reader (a model), who wrote none of the changes. It read every change to an existing test, fault tool or model between 93b40ea and 6223ba2, and the two replaced reproduction scripts. It ran nothing. What became of its mends is under "What was mended".

No change hides a loss or a wrong answer, as far as reading can tell. No existing time limit was raised. Six changes are weaker than they need be.

| Change | Why the old test had to go | Verdict |
|---|---|---|
| `SimulationPromises.onRelease` | A real loss that an audit found now stays MISMATCH. | **Weaker (2)** |
| `SimulationPromises.shows` | An audit's pass no longer shows as the job's verdict. | **Weaker (3)** |
| `SimulationTest`: the gate's planted bug | The gate now withstands `CHANGES_NOT_RECORDED`. `STALE_LISTINGS` shows that the invariant still bites. | Sound, but **weaker (4)** |
| Random operator: `MIGRATE` | It is an addition. | More cases, but **other steps for every seed (5)** |
| Random operator: no excuse for a misread; gaps named by the audit itself | Reads are confirmed now. | Stricter |
| `ReadOnceTest.oneBadReadOfAPage…` | The scan now catches one bad read. | Outdated, but **weaker (1)** |
| `HiddenRowsTest`, `WatchedStore` | `ConfirmPlacement` is gone, and files without a checksum are read twice. The tests of correctness are unchanged. | **Weaker on costs (6)** |
| `LargeFileTest`, `LiveArchiveTest`, `ChangeTest`, reads in `ReleasedShardTest` | The scan and the gate read once more. | As strict: the reads are named |
| `LostDiskTest.aWorkStoreThatTakesNoWrites…` | Its store was unreadable too, and a start must now wait for that. | Fair. `WorkStoreFaultsTest` demands the wait, which is a cost in availability |
| `--lost` in `LostDiskTest`, `RecoveryTest`, `LocalClusterTest` and the fault tool | A recovery now waits for a node that is not named. | As strict; two cases demand the wait |
| `StoredClusterTest`, `OperationsTest`, `TestCluster`, names of marks | Marks and release numbers changed. | Same assertions |
| `TestKeys` | Its key manager did work in each handshake that real credentials do not. | Fair: it eases timing, but no limit moved |
| `admission.pml` | Three faults were added. | As strict: `CHECK` is the old assertion except under the new `ALL_BACK` |
| `ReleaseRuleTest.anotherJobsArchiveMayGo…` (deleted) | `chainRefusal` is gone. | Stricter: `ChainRuleTest` and `OnlyCopiesTest` cover its cases |
| `Site.certificate` | It now asks as the command does. | As strict: `OnlyCopiesTest` tells a fetch from a check |
| `AuditCommandTest`, `VerifyCommandTest`, the audit in `ReleasedShardTest` | They expected the bugs K12 and K21, or VERIFIED for another export. | Stricter |
| `ListingCheckTest`, `InitAndPlanTest` | A report that omits the table, and an unlisted folder column, are now refused. | Stricter: both refusals are demanded |
| `S3FaultsTest.filesDeletedAtASeam…` | A page's last key is held back, so a deleted one is left out. | As strict: the list is still exact |
| `StoredFormatsTest`, the ledger's tests, changed sentences and constructors | Format 4 and new wording. | Mechanical |
| Script `k14_old_majority_after_recovery` | It only adds `--lost`. | As strict. Its author reports that it still shows the bug |
| Script `verdict_too_large_for_log` | It only adds `uncompared: [hour]`. | As strict: same folders, limit and demand |

## Weaker than need be

1. **`ReadOnceTest.oneBadReadOfAPageIsNotTakenForAnAlteredRow`.** It showed that a drill-down which contradicts the scan discards that scan. Now the scan catches the read first, as it does in the other tests of one bad read, and I found no test that takes the old path to its end. *Mend:* add a twin in which the first two reads are wrong alike. Replace the `once` hook by `site.store.always(Moment.AFTER_READ, archive(1), () -> { if (reads.incrementAndGet() == 2) site.store.behave(); })`, and demand VERIFIED and a positive `extractTasks`, as before.

2. **`SimulationPromises.onRelease`.** The expected verdict now depends on the code in the answer that is being judged. For a real loss under another snapshot, REFUSED and MISMATCH both pass, whether or not an audit ran. *Mend:* have `SimulationOperators.verify` tell the oracle the shards of each request with `afresh`, and add `&& askedAfresh.contains(shard.shard())` to `loss`. That a found loss must stay is left to `AuditResultTest`.

3. **`SimulationPromises.shows`.** The new branch returns early, and no longer checks the released flag, the manifest or the offenders. *Mend:* add `&& (status.released() != null) == state.sourceIsReleased() && status.manifest() == null && status.offenders() == null`.

4. **`SimulationTest.theGateHoldsWhileNoListingIsRecorded`.** Any failure at all counts as catching the planted bug, even a crash. A seed also ends at its first failure, so nothing shows that the gate was ever reached after a change. *Mend:* demand the invariant that does break, by name, in place of `failure != null`. Then run these seeds with only `GATE` enforced, and demand no failure and a count for both "check passed" and "check refused".

5. **`RandomOperatorStep.draw`.** `MIGRATE` takes one more random number, so the 300 sequences that passed for 0.5.0 are no longer run. That changes the workload of every seed. *Mend:* begin the loop over actions with `if (action == Action.MIGRATE && seed >= 0) continue;`, and let `noRowIsLostUnderAnySeed` run `LongStream.range(-FIRST - SEEDS, -FIRST)` as well.

6. **`HiddenRowsTest` and `WatchedStore`.** Three deleted checks did not depend on `ConfirmPlacement`. And `takeReads` leaves out confirming reads, which no test bounds on a damaged job. *Mend:* restore `aCleanJobReadsEachFileOnce` and `whatOneWaveHasConfirmedServesTheNext` unchanged. In `damageCostsNoFurtherRead…`, demand that `confirmations()` holds each of its four files once; then rewrite `source(1)`, verify again, and demand that `archive(5)` is not read.

## What was mended

A third reader (a model) made all six mends, and each passes.

| Mend | What was done | Seen to fail |
|---|---|---|
| 1 | `norAreTwoBadReadsThatAgree` is the twin. | Yes, when `FileBlocks` believes a read that contradicts the scan. The test of one bad read still passes then. |
| 2 | As proposed, but the oracle looks in the requests that it already keeps. | No. The first 10,000 seeds pass without the exception, so they do not test it. |
| 3 | As proposed. | Yes, when the view drops the released flag in this case, but only under seed 4980 of the first 10,000. |
| 4 | The old test demands that "a verdict is bound to its files" breaks. The rest could not hold as proposed: under `CHANGES_NOT_RECORDED` no check ever passes, which a test now demands. The new `LATER_CHANGES_NOT_RECORDED` drops listings only while a verdict stands, and there checks both pass and are refused. Both run the time of faults with only `GATE` enforced. | Yes, a run with only `GATE` enforced fails under `STALE_LISTINGS`. |
| 5 | Seeds from 0 up take the steps of 0.5.0 again. Each runs with its complement, which takes the steps that it had with `MIGRATE`: 41 is now -42, and 2804 is -2805. | Not tried: it adds cases, and no assertion. |
| 6 | As proposed. The second verification must not confirm `archive(5)` again either. | Yes, when a file is confirmed twice. The two restored tests were not made to fail. |

## Later changes

Checked by a third reader (a model), who wrote none of them.

| Change | Was the old test wrong? | Verdict |
|---|---|---|
| `RandomOperator.interrupt` | Yes. A killed run may not have listed the files, so the job's report need not be current. | Weaker than need be: it also excused a run that had ended before its pause. Mended: it excuses only an unfinished one. |
| `RandomOperator.requireGapsNamed` | Yes. An audit's copy of a job leaves out sources on purpose, and the test took that for a source that is gone. | Fair, by reading: the gap is still demanded where the kept job's source is empty. |
| `OtherWritersTest.readsWhatDuckDbWrites` | Yes, given that pyarrow cannot read the column, which this reader did not try. | As strict: the refusal must name the column, every other column must pass, and all values are still compared. |
| `oracle/RandomWriter` | Yes, for the same reason. | Weaker than need be: any INTEGER column took version 2 from its whole file. Mended: only a value of 2^29 or more in size does. |

## Longer runs after the mends

The simulation passed 10,000 seeds, and 5,000 negative ones. The random operator ran seeds 0 to 1,499 and 2804, each with its complement, and **seed 885 fails**. Its only archive file has a column under another name, and its only row lies outside the range. The verifier now lets such rows follow a later schema, while `RandomOperatorModel.isSound` still demands that the job can read every archive file. So the model was outdated, and no row was lost. It now excuses exactly a Parquet file of which no row lies in the job's range.

Two of the model's excuses have shrunk. A job that declares a column uncompared may still give up its values, as seed 796 shows of a source's own rows, but never values that were released. A released key may be `extra` in a rewritten copy only while the row has another copy that may not be deleted.

## Changes in the second pass

Checked by another reader (a model), who wrote none of the changes and ran nothing. It read every change to an existing test, fault tool or model in the second pass, the replaced script for K9, and the six mends above. The verdicts describe the tests as it found them. As far as reading can tell, no change hides a loss or a wrong answer. One test had its time limit raised, and two had their workloads cut, without need.

| Change | Was the old test wrong? | Verdict |
|---|---|---|
| `LeaderWithoutStoreTest` | No. It showed a real bug, which is fixed. | It now demands a successful write, but it is **weaker than need be**: 8 rounds became 3, and 25 s became 60 s. Both should be restored. |
| `LayoutTest`, a text key in the folder for NULL | Yes. The file must now be read, so that releases of 0.3.0 can be audited. | It is **weaker than need be**, since it no longer shows that the file is refused. `PathRulesTest` shows that only for an integer key. It should demand the path's fault. |
| The story `manifests_stay_after_restore` | No. Its bug is fixed. | Its successor is **weaker than need be**: `EvidenceRemovalTest` recovers a ledger, but restores no job. A case with a restore should be added. |
| The story `repair_rescans_unchanged_files` | No. Its old trigger is fixed, and is now its control. | It is **weaker than need be**, since the control has 50 files in place of 500, under the same limit. `MixedFileRepairTest` is exact, but has six files. |
| `RollbackWitnessTest` | Yes. A shorter log of the same branch now counts, whoever owns it. | It is **weaker than need be**: the assertion about a new deployment was moved, and its opposite is not demanded in the old place. |
| The script `k09_minio_hides_file` | Its control was, since data files without an extension are now refused on MinIO. | The demand is the same, but the hidden key of the trigger was **renamed without need**. |
| The fault checker, partial deletions | Yes. The files that are left form a new chunk, whose scan reads nothing. | It is slightly weaker, since an unused allowance never expires. That concerns only repeated work, and `ContradictedReleaseTest` shows that the scan reads nothing. |
| `OpenSilencesTest`, K22 | Yes, in part. No safe design answers if the leader dies before its followers know that the last entry is settled. | It is fair. `LeaderWithoutStoreTest` demands the part that is fixed. It lets marks of terms through, so it does not show a fail-over while every write fails. |
| `MajorityTest`, three cases | Yes. A leader that alone cannot write now rightly hands over. | They are as strict, since the same state is reached and no assertion changed. |
| `CatchUpTest` | Yes. It slowed a link, and hoped to see a short state. | It is stricter, since the entry is held back and the state must last. |
| `LostDiskTest.aDamagedLogFileIsFetchedAgain` | Yes. Its set-up could leave too few segments. | It is as strict, since only the set-up grew. |
| `SimulationPromises`, evidence after a recovery | Yes. A recovery can revive a result whose evidence was rightly deleted. | It is fair, since only those names are excused. The new checks on the evidence of verdicts are stricter, and an audited count is still held to the model. |
| `RandomOperatorModel` | Yes. A file with no row in the range may follow a later schema. | That excuse is no wider than the rule, and two others have shrunk. |
| `EvidenceRemovalTest`, the 13th deletion | Yes. One deletion of a list now comes first. | It is as strict, since the process still dies three deletions of pages later. |
| `ExactValuesTest`, `InitAndPlanTest` and `RdsExportTest` | Yes. A draft took a type from a sample, which could pass a loss. | They are stricter: they demand text first, and the old types once the proposals are accepted. |
| `AuditRuleTest`, `ReleaseOutputTest` and `ReleaseCommandTest` | Yes. They expected bugs: that any map answers another, exit status 3, and a refusal after a wipe. | They are stricter, and the refusal and its cure are still tested. |
| `ViewRuleTest`, a lone worker | Yes. It believed one worker although a leader that had seen the store gave no answer. | It is stricter, since the refusal is demanded. |
| `ServedFolderTest`, `MinioStoreTest` and `SeaweedFsStoreTest` | Their known bugs are fixed in part. No client can list the hidden keys, so a refusal must do. | They are as strict. Each fixed part is an ordinary test there or in `BlindSpotsTest`. |
| `StalledExchangesTest`, `WorkerMemoryTest`, `ManyJobsTest`, `ReleasedByTest`, `ReleasesOfOldReadersTest`, `HardLinksTest` and `LaterRowsTest` | No. Their bugs are fixed. | They are as strict or stricter, and no limit moved. |
| The other eleven stories that were removed | No. Their bugs are fixed. | Each has a Java test of the same case, though the one for unfinished batches and the one for JSON now run below the command. |
| `ReleaseArchiveTest` | Yes. It took the launcher's trial JVM for a node. | It is as strict. |
| `admission.pml` | No. Two variants and three planted bugs were added. | It is as strict, since the one new guard is true outside `WIPE`. |
| The stored state of format 4, sentences and constructors | No. The format, the wording and the arguments changed. | These changes are mechanical. |
| Mend 1 | It was weaker than need be. | It is as described: two reads are wrong alike, and both demands are there. |
| Mend 2 | It was weaker than need be. | It is as described. Any earlier request with `afresh` for the shard counts, as was proposed. |
| Mend 3 | It was weaker than need be. | It is as described, with all three conditions. |
| Mend 4 | It was weaker than need be. | It is as described: the invariant is named, and the runs that enforce only `GATE` allow no failure. |
| Mend 5 | It had changed the workload. | It is as described. A seed from 0 up draws the numbers that it drew before `MIGRATE` was added. |
| Mend 6 | It was weaker than need be. | It is as described. Both tests are back, and confirmations are counted across both verifications. |

All six were then mended as this reader proposed. It also found three tests of the views that rested on timing, and one of the launcher that rested on the machine's limits.

## Changes in the third pass

Checked by a second reader (a model), who wrote none of the changes and ran nothing. It read the changes to existing tests, tools and the model, but only the names of the cases in `UnreleasedLossesTest` and `SharedWitnessTest`. Most of the wholly new test classes were only searched for sleeps, clocks and unseeded numbers. The verdicts describe the tests as it found them.

| Change | Was the old test wrong? | Verdict |
|---|---|---|
| `ServedFolderTest`, a distant gateway | No. Its bug is fixed only on a network mount. | It is **weaker**. The test passes because its set-up gained such a mount. The old case, on the worker's own disk, should come back as a known bug. |
| The story `repair_rescans_unchanged_files` | No. Its bug is fixed. | Its successor is **weaker than need be**. `MixedFileRepairTest` is exact and has more workspaces, but 6 files in place of 50 and 500. |
| `OnlyCopiesTest` and `ChainRuleTest`, a forgotten trial | Yes. They demanded a pass in the state in which a known bug demanded a refusal. | They are stricter on safety. A lossy job on other folders now waits until the trial's name is verified anew, and that cure is tested. |
| `FencedEntriesTest` | Yes. A refused bundle is now remembered. | It is as strict, since only two fields are excused. The former known bug also shows that an outdated listing still voids. |
| The tests of retention and of SeaweedFS | Yes. They trusted a lifetime that SeaweedFS does not keep to. | They are stricter, since any rule now refuses. The controls of two scripts that expect a release under a rule have **no successors yet**. |
| `LateMarksTest` | Yes. It took any failure to answer for a pass. | It is stricter, since the cause and the recovery are demanded. It replays no write of an anchor, as the model assumes too. It should demand that some write was replayed. |
| `KilledCallerTest` and `RevocationNoticesTest` | No. Their bugs are fixed, the second in part. | They are stricter, and wait on conditions. The open part has a test. |
| `ViewRuleTest`, `WorkerViewsTest` and `OpenOlderCopiesTest` | Yes. They believed workers without the leader. | They are stricter. The stale worker is now always the one that lists. |
| `OperationsTest` | Yes. It matched advice about a lost disk. | It is as strict, since the cluster has one worker. |
| `RandomTreeListingTest`, `HardLinksTest`, `LauncherTest` and `admission.pml` | No. | They only gained demands or a planted bug. |
| `SimulationPromises`, an objection that ends | Yes. It counted the end of an objection as a void. | It is fair. Only a confirmation may do that, it may change nothing else, and it may raise no objection where there was none. |
| The fault checker, `unaccounted` after a change | Yes. It failed a documented refusal, and passed any refusal after a removal. | It is stricter, since the source must have been cleared and not VERIFIED since. |
| The fault checker, commands' audits | Yes. It compared generations of different jobs. | It is stricter, since each is held against all that its job has shown. |
| The fault checker, silence at the end | Yes. It counted time in which nobody asked. | It is fair. The limit is still 20 seconds, and every probe and unanswered status counts to its end. |

One new assertion has a narrow race: `StalledExchangesTest` may see an upload's temporary file in the moment before it is unlinked.

The four mends in the project were then made as this reader proposed. The two scripts of SeaweedFS's lifecycle rules still have no new control.
`StatusPageOnS3Test` now waits for the worker's trouble. Its author guessed that the leader was throttled first. The second reader found the real cause: the page
fetches the workers before the job, so their table can be one refresh behind. That reader also found the mended `StalledExchangesTest` weaker than before, since the
slow upload could time out during the new wait and take a named file with it. The upload now trickles on through that wait.

`LostDiskTest` failed once in its set-up, when Ratis renamed a temporary file while the test looked for another one. That search now passes over files that vanish. No limit or assertion changed.

## Changes in the fourth pass

Checked by a second reader (a model), who wrote none of the changes. It read every change to an existing test, test helper or model, all the new tests, and three replaced scripts. No change hides a loss or a wrong answer, as far as reading can tell. No limit, timing, workload or seed of a fault test was eased.

| Change | Was the old test wrong? | Verdict |
|---|---|---|
| `ChainRuleTest`, three tests of folders, now in `FolderRuleTest` | Yes. Three of their passes were the bugs, and are refusals now. | They were **weaker than need be**: no case was left for an uncompared folder `body=`, nor for a certificate as grounds. Both are back. A shard or range that cannot hold the earlier rows now passes, which is fair. |
| `ChainRuleTest` and `OnlyCopiesTest`, a forgotten trial | Yes. They demanded a pass in the state in which a known bug demanded a refusal. | They are stricter. The refusals are the same, and only the operator's mark ends them. |
| `AuditRuleTest`, a source that is half gone | No, but another rule now decides that case. | It is as strict. The audit asks both rules, and `AuditResultTest` shows the case unchanged from end to end. |
| `PermitRuleTest.onlyAMapCanDropACertifiedShardsRows` (deleted) | Yes. It passed every job without a map. | `PermitCoverageTest` is stricter. A shard that has left a map is still never covered. |
| `ViewRuleTest`, `WorkerViewsTest` and `OpenOlderCopiesTest` | Yes. They believed several workers without a leader that had seen the input. | They are stricter. The old passes are still demanded where the leader has never seen the folder, or is denied a part of it. |
| `AmazonTest` and `S3FaultsTest`, two mocks | Yes. They took every request for a listing. | They are as strict, since listings are delayed as before. |
| `RevocationNoticesTest` | No. | It is as strict. Its set-up waits for one more condition, and the known bug's body is the same. |
| `TestCluster` and `Link` | No. | They only gained abilities. The search for files passes over those that vanish. |
| `BlindSpotsTest` and `SeaweedFsStoreTest` | No. | They only gained cases. |
| `OperatorRequestsTest`, the simulation's helpers, the load's answers and constructors | No. The export format and the arguments changed. | These changes are mechanical. |
| `admission.pml` | No. A variant and its planted bug were added. | It is as strict, since the new variables stay unchanged outside `DEPUTY`. |
| The script `k14_old_majority_after_recovery` | Yes. A recovery must now name the lost nodes. | It is as strict, since it only adds `--lost`. |
| The script `verdict_too_large_for_log` | Yes. A folder's column must now be declared. | It is as strict, with the same folders, limit and demand. |
| The script `one_core_exceeds_a_gigabyte` | Yes. It counted its own memory as the product's. | It is as strict, with the same data and limit. Another process makes the data. |

The reader ran the new tests that involve time, threads or the heap on two cores of a busy machine, and none failed. `SessionTest` passed with heaps from 500 MB to 2 GB, and takes time in proportion to the heap.

`RevokedMarksTest` read a node's advice twice, and a poll that timed out in between could have changed it. It now waits for one reading with all three parts. `SeaweedFsStoreTest` uses up the volumes that SeaweedFS allows for the free disk, and then gets one more every five seconds. Its one write that had no retries, in a set-up, now has them. Neither test was seen to fail.

One risk stays: after a refusal, a leader tries only once to hand over, so `aLeaderThatFailsInPartOfAFolderMakesWayAfterItsRefusal` would fail if Ratis dropped that attempt. That was not seen.

The same reader then checked the last changes.

| Change | Was the old test wrong? | Verdict |
|---|---|---|
| `TestCluster.awaitMarks`, after `MajorityTest.aWipedWorkStoreGetsItsMarksBack` had failed | Yes. It took a mark whose anchor was gone for a complete one. The model's planted bug `NO_ANCHOR` shows that the product must not. | It is stricter. Only a complete mark names an anchor, so the new wait demands all that the old one did, within the same limit. The test keeps its assertion, and a second case forces the state. |
| `RevokedMarksTest` | No. | It is as strict, since its own wait moved into `TestCluster` unchanged. |
| `CertifiedRowsTest`, `PermitRuleTest` and `PermitCoverageTest` | Yes, where they passed a certified shard that had left a map. | They are stricter on safety. The sound case that is now refused is a known bug, and another known bug is now an ordinary test. |
| The example's `pipeline.py` | No. It aborted once as it ended. | It hides no failure. It exits early only after its step has returned, and it prints nothing that could be lost. |
