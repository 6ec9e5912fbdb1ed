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

## Before the first release

These were changed by their authors after a failure.

| Change | Finding |
|---|---|
| `SplitSimulationTest` allows each small zero-padded shard one more split | Looser, but only on the number of requests, and [for a stated reason](splitting-ranges.md). The allowance also covered large shards. These now have a case of their own under the first limit, and pass it. |
| SeaweedFS has its own backslash case | Justified. That server renames the key when it is written, and the case asserts just that. Local folders and MinIO, through the same S3 client, keep the strict case. |
| The oracle expects REFUSED for a shard folder without a data file (`0ccf9fd`) | Justified: such a shard must be refused, the oracle derives it from its own list of files, and it checks the reason. |
| The log's test of damaged files became one for each file (`ce0becc`) | Stricter for single files, but it dropped the case in which every log file is damaged. That case is back, and passes. |
