# Fault tests that were replaced, read by a second model

**Problem.** Whoever changes the code and its fault test together can loosen the test without noticing. So a model that wrote
none of the product read each change since 0.3.0 (`git diff 22c1161`), with one question: is it as strict as before? The
findings come from reading (model-reviewed). [Earlier reviews](changed-tests.md) did the same.

| Test | Change | Finding |
|---|---|---|
| `FaultyWorkerTest` | Colliding fingerprints that still verify gave way to a repeat that the join does not meet, which is refused | The new case is fair, but it is the opposite one. The old one now lives in `ComparerTest.twoKeysWithOneFingerprintAreExplainedAndOffendNot`, and with modelled collisions in `ControlPlaneLoadTest`. **No test takes a real collision from the files to VERIFIED.** |
| `DamagedStateTest` | Three scratch objects stay, not two | As strict: the count is still exact, and the third is the index of keys. |
| `SimulationPromises.checkFinished` | Any run was excused while the ledger said that a live archive had an unread file | **Weaker**: nothing asked for a cause. Mended by `checkUnread`. |
| `SimulationPromises.checkForgotten` | A scan could be forgotten if any read of its files had ever failed | **Weaker**: one outage switched the rule off for the rest of the seed. Now only a bad read since that scan was assigned counts. |
| `SimulationPromises`, the causes of a void | Any command could void a verdict that cites other shards' files | **Weaker**: it needed no change at all. Mended. |
| The same | An audit's VERIFIED under other terms may be voided by the next `verify` | As strict, with the new check that such a verdict never passes the gate. |
| The same | Failed cross-checks are matched by code; printed files are checked; live archives, ranges and wrong bytes | Stricter. |
| `SimulationWorker` | "part read again" was noted for every second read, so the demand for it showed nothing | Parts are gone. `SimulationTest` demands "scan inherited" in its place. |
| `RestartTest` | The kill comes after two scans or more, not after all but one | As strict: the totals of scans and files read are exact. |
| `StoredClusterTest` | Three new fields of the status are ignored | As strict for all that the old release wrote. The new fields of an old cluster are not asserted. |
| `AdmissionTest`, `LostDiskTest` | New names, and a case for the marks | As strict. |
| `LostDiskTest`, old members close on a recovery's mark | After one failure on two cores, the test's writer of the mark stays open while it waits | The test was at fault, by reading: it wrote into the file of a follower that still ran, and a real recovered node has no running namesake. The assertions are unchanged. **It no longer shows that one write suffices**; stopping that follower first would. |
| `RandomFaultsTest` | Two more settings, with long absences and no wipe of the marks | The old two keep their seeds and their order of draws. The new ones do not assert that any node was admitted by the marks; `MajorityTest` does. |
| `S3FaultsTest` | A lasting 500 in place of a lasting 503; a 301 is no longer refused; one more request for the checksum | Follows documented changes. `AmazonTest` has throttling and regions. |
| `OutageTest`, `OverloadTest` | An exact type of exception; new names | Stricter; as strict. |

## A second reading of the checker's own replaced rules

A model that had written none of them read the rules that [the fault runs](fault-runs.md) list as replaced. It ran nothing. Five follow their changes of
the product, and the fix of `losses.py` is as strict. **Three were weaker than they need be.** All are mended since, each with a planted bug that the earlier checker missed.

| Rule | What could pass unseen | Cure |
|---|---|---|
| History is kept | An event that is lost or rewritten between overlapping reads, since only adjacent replies are compared | Compare each reply with every one that returned before it began. |
| A release is kept | A count of releases that falls from 2 to 1, or `released` vanishing while the source is unchanged | Compare the counts, and demand a write to the source since the release's generation began. |
| A verdict is kept, under `live` | A stale `file-damaged` after a repair, until the calm phase | End the excuse at the first listing after the repair. |

`LostDiskTest`'s case for a recovery's mark is now two. One stops the recovered node's old namesake and writes the mark once. The other leaves the namesake
running, and keeps the recovered node's writer open. Neither covers a namesake that overwrites the mark of a recovered node which then stops. That was the
failure on two cores, by reading, and it was a fault of the product, [mended since](replacing-a-node.md#one-writer-for-each-mark).

## The changes since 0.4.0

Again a model that wrote none of the product read them (`git log -p 0bdfc5e..fcc4516 -- src/test`), and ran none.

| Test | Change | Finding |
|---|---|---|
| The simulation's deletions | "Only scratch is deleted" became "no part of any verdict's manifest is deleted" | It follows the product, and such a deletion excuses nothing. **Weaker than it need be:** it judges a deletion only against verdicts that are committed by then, and passes any deletion in `evidence/removing/`. A page that goes just before its verdict, or whose only copy is dropped, is left to `EvidenceRemovalTest` and to the fault runs' "manifest kept". Reading each verdict's manifest from the store at the end would close that. |
| `SimulationPromises.checkVerdict` | An audit under `released-terms-differ` is held to the released count of rows (seed 2854) | The old demand was wrong. The new one takes that count from the product's own decision and not from the model, so a wrong count there would pass. Such a verdict still may never pass the gate. |
| `MajorityTest`, an entry before its mark | The leader must not have applied it, where before it had and a read waited | As strict, with `anEntryThatASnapshotTakesInIsNotShownBeforeItsMark`, which now holds the waiting read. Alone it would be weaker: its `settled()` is asked only once the leader is deposed. |
| `TestCluster` | A node's link to itself leads nowhere until it has moved | As strict: it keeps a learnt address from being a way round a frozen link. A moved node has that way, so no test may count on cutting one off. Those of `ReplacementTest` do not. |
| `SnappyTest` | 75 cases in place of 1,500 for the vector decoder, without 512-bit vectors | As strict wherever the product can choose that decoder, since both ask `suitsProcessor`. A change to it must be tested on such a processor. |

The fault runs' own `fill worker` and `fill all workers` [got another file](fault-runs.md#the-fault-that-was-outdated). A second model read that change, and found it as strict.
