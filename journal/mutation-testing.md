# Do the tests notice a missing defence?

A test of "no false pass" that passes proves little, since most defences here overlap. So the code was broken on purpose
in two ways: by PIT, and by single edits where PIT does not reach.

## PIT

`scripts/mutation-test` uses PIT's default operators, and for the verdict also removes each condition both ways. It takes
about 10 minutes on 4 cores. A mutant that makes its tests time out counts as killed: 18 in the last run.

| Part | Code | First run of the script | An earlier last run | At `29f6dcd`, old tests | The same, today's tests |
|---|---|---|---|---|---|
| Encoding | `row` | 56 of 603 survived | 37 of 603 | 49 of 632 | 47 of 632 |
| Reconciliation | `reconcile` | 22 of 431 | 32 of 479 | 38 of 504 | 38 of 504 |
| Drill-down | `DrillDown`, `Reconciliations`, `Scans`, `OwnDisk` | Not run | Not run | 14 of 100 | 8 of 100 |
| Verdict | `Judge`, `JobLedger`, `ShardState`, `Gate` | 10 of 245 | 6 of 247 | 21 of 287 | 12 of 287 |

The code grew between the runs. No mutant of `Judge` survived any. The survivors that showed a real gap, all now killed:

- **No test in PIT's set took a task through the worker's own disk.** `Join.gather` and `Uniqueness.gather` had tests, but the
  worker's code around them runs only for a large slice in a remote store, and the oracle's cases are small and local. `GatheredSliceTest`
  overstates the shard's size in each task, so that a few rows go that way. It passed at once. Real sizes would have taken half a
  million rows even at the least budget.
- **`ColumnVector` could keep the shortest and longest length of its former values** through `gather` or `spread`. A later `gather` from
  it would then cut values short. The random test never gathered from the vector that it reused. Our first test for this let one of the two
  mutants live, since its wide value, 2^200, has zeros just where the cut leaves zeros.
- `ShardState.hasReleased` could say yes to any source, and a released shard could keep the roster of files that it never released.
  The gate's refusal after a failed read of the archive had a test, but in a class that the script did not run.
- **The gate with its test for VERIFIED removed** passed the gate's own tests. None of them asked it about a MISMATCH.
- **A listing's digest without its key** passed a test that asserted that digests under two keys differ. It used AssertJ's
  `doesNotHaveDuplicates`, which missed an equal pair once `Digest` had a `hashCode` that gave all four values the same
  code. The test now counts a `HashSet`.
- Nothing tried the nil UUID, a signed date in the basic form, nanoseconds outside their second, bytes above 127 among
  digits, a key longer than 65,535 bytes in the join, or a `ColumnVector` that is used again in another way.

### The survivors

None can change a value, a verdict or a list of offenders.

| Where | Mutants | Why |
|---|---|---|
| `NumberText.parseShort` (14), `ColumnVector` (12), `UtcText` (5), `NonFinite.parse` (2), `Values.floorMod` (2) | 35 | A short cut is declined, and the general way gives the same value. |
| `ValueWriter.putTimestamp` | 2 | Nanoseconds that are in range are brought into range. |
| `NonFinite.of`, `TimeText.twoDigits`, `UtcText.parse` | 3 | A boundary moves to a value that cannot occur there. |
| `ColumnVector.hasNull` | 1 | It differs only for a vector without rows. |
| `TimeText`: the test for ` BC` (2), and a ninth digit of a year | 3 | The text is refused either way. |
| `Encoder.open` | 3 | The buffer grows by another amount. |
| `DigestTable` (6), `KeyTable` (3) | 9 | A field's offset of 0 is subtracted, not added. |
| `DigestTable.add` | 2 | A check of an argument that its one caller never gets wrong. |
| `Digest.hashCode`, `Uniqueness.insert`, `RunWriter` (3) | 5 | Another hash code, probing backwards, a lookup that was not needed, an empty block, and a length stored in the other of two equal ways. |
| `Uniqueness` (10), `RunWriter` (5), `Join` (4), `Reconciliations` (3), `DrillDown.join` (2), `DigestTable.occupiedCells`, `KeyTable.find`, `Slice.read` | 27 | Sizes of tables, blocks, slices, passes and read-ahead: they change memory and requests only. |
| `Reconciliations` (2), `Scans.extract` | 3 | A slice is gathered though it need not be, files are counted for a scan that is then left out, and rows are decoded that are then dropped. |
| `Gate.unlessStoreIsDown` | 6 | It only decides when a `check` gives up. `OutageTest` covers that against a real server, and is too slow to run for each mutant. |
| `Gate.outcome`, "the release was not recorded" | 3 | A second check that cannot be reached while commits are awaited. It answered when that wait was taken out. |
| `Gate.refusal`, `ShardState.statement` | 2 | A test for null that the test for VERIFIED implies. |
| `JobLedger`, on `Forget` | 1 | A short cut for an empty set. |

The mutants that change memory or requests are not harmless at the target's size. Only a run of that size would show them.

## Single edits

72 defences were each taken out or bent once, in a copy of one source file, and the test named for it was run: each line
of [the table](../src/test/false-passes.md) but those of the gate's certificate checks and the UUID parser, which PIT covers, and the
rolled-back disk, whose test has a twin without the defence. 68 tests failed at once. The other four:

| Taken out | What happened |
|---|---|
| The sums, leaving only counts | "A duplicate hides a missing row" still passed. Its two rows lay in different buckets, so the counts gave it away. It now picks two rows of one bucket, and fails. |
| The check that S3 skipped no key between pages | We had named the wrong test. Another one fails. |
| The check that S3's keys ascend | Its tests did not end within 150 s. Taking out only the check for an equal key fails one. |
| The early refusal of an absent shard folder | The test passed, since the later check for a data file refuses it too. Without that one it fails. |

## What reading and testing the service found

The service's tests were written after a reading of its code. These failed at first, and the code was changed:

| Defect | Cause |
|---|---|
| A released and deleted shard stayed VERIFIED after the job gave it another path, snapshot or count | The released digest stood in for any folder with no new file, and an absent export is such a folder. |
| A run for one shard found other bytes in the archive, or a file that no longer parsed, and other shards kept their certificates | Only shards under review were held against the new read. |
| Damage after a compaction was named among the compacted files, and ten names at most are given | The archive was compared with the manifest kept at release, not with the last sound one. |
| A map of 7 million UUIDs could not be sent to a cluster, and the client said that there was no majority | Its 166 million characters of Base64 passed the JSON parser's limit. The server answered 400 while the client was still writing. |

Two more came from reading alone. A drill-down compared a file's SHA-256 only after it had parsed, so other bytes that did
not parse voided nothing. And a released digest was bound to the bucket layout, on which it does not depend, so a later
layout could not have audited it.

With the limit raised, one `verify` of 150 small shards on a local cluster took 18 s under a map of 7 million ints (35 MB)
and 27 s under one of UUIDs (125 MB), on a 32-core machine with a load of 70 to 120.

## All of `rules`

The first run over the whole package took under three minutes on 5 threads. **Of 2,742 mutants, 852 were left.** About four in five of those lie in code that the package's own tests never run, such as `Custody` (251),
`ErasureRule` (67) and `RemainderRule` (54). Tests of the ledger and the service do run it, but a run with those tests had not ended after ten minutes on a busy machine, and was stopped.

Tests were then added for these gaps, and the run was not repeated:

- An audit could pass an archive that may be its own source, or drop the objection to a misread one.
- Scopes could count as disjoint under another unit, another column's name, or a renamed shard column.
- A list could keep other kinds of rows than its reason named.

A later run had 3,117 mutants, of which 1,164 were left. The package's own tests do not run the code of 952 of them, mostly `Custody` and the rules of erasures, which only scenarios and the random operator reach.
Of the other 212 we read only some of those in `Judge`, `LastCopyRule` and `DatabaseRule`. Three showed that no test of the package kept an objection, a misplaced row or a release from being tried as a top-up, and `JudgeTest` now does.
So this says little about the rules of custody. Their evidence is the planted faults of [the random operator](random-operator.md).
