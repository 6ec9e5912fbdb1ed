# The changes to existing tests since 0.9.0

A reviewer (a model) who had written none of the changes wrote this. It covers every change to an existing file under `src/test`, `tools/faults` and `model` from `0d80ae16` to `5d29389c`. It comes from reading, and no test was run for it.

Four tests have become a little weaker, and none of them now accepts a wrong pass. No time limit, count, seed or rule of a checker was loosened, no test was disabled, and no existing model was changed. Three `@KnownBug` marks were removed, each with a fix.

## Weaker

| Test | What changed | What is lost, and how to get it back |
|---|---|---|
| `DeltaInputTest` | Its job now has `notReadBy: [delta-rs]`, since one case deletes from a file of several row groups, [which is now refused](bugs/delta-vector-on-batches.md). | The setting holds for the whole contract, and also turns off `DeltaInput.flawsOfLog`. So no case of the contract, with its checkpoints and repeated deletes, would notice a false flaw for delta-rs, or one that changes the files' identities. Only that one case needs the setting. |
| `KeysAndReplicasTest.anObligationMovesOnlyToFilesThatAreEachAsked` | The last refusal had to say "the key stray". It now has to name the file and `KMS.DisabledException`. | The gate must still refuse, and naming the file is new. But the refusal need no longer say which key to enable. The change came in `f9f501a4`, whose message is about something else, and no note explains it. |
| `WaiverScopeTest.theKindsOfAllShardsCount` | It was removed with the rule that [a reason alone answers one kind of risk](marked-risks.md). | Its first assertion had to go. The second, that a risk of one shard does not refuse another, still holds for the product, and every remaining case of this class uses shard 0 only. One line would restore it. |
| `LaterFieldsTest` | The comparison with the stored snapshot skips every field named `provisional`, and expects today's `version`. | The flag is derived from the reader's version, which has risen, so the old value cannot hold. But the new value is not asserted either. The loss is very small. |

One new test also shows less than its name says. `CsvReaderTest.theTextFormatOfCopyIsNotTakenForCsv` asserts only that the reader returns a deferred fault. The control node reads such faults only for an archive, so the test passes while `verify` still releases such an export. It needs a case that goes through `verify`.

## Following a deliberate and documented change

| Test | What changed | The change in the product |
|---|---|---|
| `LastCopyRuleTest` | Three tests of `mayDestroyValues` were removed, with eleven cases in all. | The function is gone, since [every gate now asks each file](bugs/other-archive-is-asked-only-by-witnesses.md). |
| `KeysAndReplicasTest.aTableThatIsKeptWholeAsksOnlyWitnessesThere` | It is renamed, and expects one request for each of 400 files where it allowed at most nine. | The same fix, whose note states the cost. The new count is exact. |
| `KeysAndReplicasTest.eachKeyIsTriedOnceAndOneThatFailsStopsTheGate` | It now runs only as on Amazon. | [Elsewhere each file is tried](bugs/one-file-vouches-for-a-lost-key.md), which a new test covers. |
| `KeysAndReplicasTest`, on a silent source | The refusal must name the risk and must not advise `--waive`. The waivers give the names that were shown. | [An outage advises no act](bugs/outage-advises-retire.md). |
| `UnreleasedLossesTest`, `SecondWorkerTest`, `DisguisedArchiveTest` | A home in another store, two workers that disagree and an unreadable file now give `place-differs`, `try-again` and `file-unreadable`, and no longer `released-rows-at-risk`. | [A failed look is unknown](last-check.md#three-answers), and that entry lists all three. Each test still demands a refusal with one exact code. |
| `WaiverScopeTest`, otherwise | A reason alone, or a name without its mark, must answer nothing. Further cases cover a later obligation, column or loss, and acts of 0.9.0. | [Marked risks](marked-risks.md). It is stricter. |
| `WaivedRisksTest`, `StolenKeyTest`, `AcceptedLossTest`, `AlarmsTest`, `RepeatedReleaseTest`, `MemorySite`, `SiteActs` | A waiver first reads the refusal, and then names what it showed. | The same. What the waiver must achieve is unchanged. |
| `LaterLossTest`, `DisguisedArchiveTest`, `OnlyCopiesTest`, `StoredFormatsTest` | A waiver that gives up nothing now names `stolen-key`. | The same, since a reason alone records no act. |
| `SharedCopiesTest` | The waiver takes its name from the refusal. For a linked copy, the refusal must offer no such name. | The same. The linked copy must still be refused. |
| `tools/faults`: `cataloguer.py`, `clients.py`, `waivers.py` | The clients repeat a gate with the names that its refusal showed, until those stop changing. | The same. The checker, which holds each waiver to a cause, is unchanged. |
| `OtherShardingsTest`, `StolenKeyTest` | A refused `verify --release` exits with 1, and no longer with 3. | [That status was a bug](bugs/failed-gate-exits-with-3.md). |
| `RolledBackStateTest.startingOverIsNoRollback` | It is renamed, and first retires and forgets the job. A new test demands exit 3 in the old scenario. | [A job that was not restored stops the gates](bugs/unrestored-job-lost-last-copy.md). |
| `BackupTest`, two tests | Starting over also deletes the checkpoints. | The same, and the note states that cost. The assertions are unchanged. |
| `LineageTest` | Another deployment's job is now named as missing. The foreign revocation has moved to a test of its own. | The same fix, and a revocation now binds the next ledger of its cluster. |
| `RolledBackClusterTest` | A reader's `status` must void nothing, and an operator's must void every verdict. | [A reader could void them all](bugs/reader-voided-every-verdict.md). The reader still gets exit 3, and now no output. |
| `SafeAdviceTest`, `ReleasedShardTest`, `UnlistedAdvice` | They expect new words of advice. | [Deleting may go on only after a release](bugs/advice-deletes-lost-rows-that-are-back.md), and no longer after an audit. |
| `RepeatedRequestsTest` | A repeated `forget` without a withdrawal answers with an empty act, and no longer with `Done`. | [`forget` now returns its act](bugs/forget-left-no-record.md). |
| `IcebergTrapsTest`, two tests | A file that the name mapping lacks, and a file that was added again after a delete, must first be refused for pyiceberg. Their rows are then asserted as before. | [Both mislead pyiceberg](table-histories.md). |
| `LedgerGuardsTest`, `StoredFormatsTest`, `ReaderVersionTest` | They pin format 13, its new fields and reader 10. | Format 12 stays among the formats that must open. |

## As strict as before, or stricter

| Test | What changed |
|---|---|
| `KeysAndReplicasTest.aLastCopyInAFileNameIsKeptFromADeadKey`, `OpenOperatorMovesTest.anAcceptedLateRowIsOwedDuringARedaction` | `@KnownBug` was removed. The tests' bodies and the random operator's model are unchanged. |
| `KeysAndReplicasTest.rowsThatAWaiverNamesForASilentSourceStillHaveALastCopy` | `@KnownBug` was removed, and the second job has another row. [The old row never showed the bug](marked-risks.md#a-wrong-guess). The test now also asserts what the act names for each risk. |
| `PinnedPlacesTest.anAuditPinsNothing` | It runs in both places, and also asserts whether the audit counts as the job's own. |
| `RolledBackStateTest`, otherwise | One test also restores into an empty state, and audits both bundles. |
| `SealedTest`, `AuditCommandTest` | They pass the seal's new field, and one more position is damaged. |
| `GuardedDeletionTest` | One more answer of a store is tried. |
| `SwappedSourceTest` | A lane waits on the script's new pipe in place of a file, and an identical piece of set-up is shared. The assertions are unchanged. |
| `IcebergFolder`, `IcebergTrapsTest` | Vectors lie in real Puffin files. The flipped bit is the same byte of the vector. |
| `misread-tables.txt` | It gains ten tables that engines misread, and loses none. |
| `load/Answers` | It answers one new kind of task. The load tests' limits are unchanged. |
| `MembersTest`, `TestCluster`, `RecoveryRuleTest`, `BlankNodeTest`, `ActRuleTest`, `CertifiedRowsTest`, `BundledSlicesTest`, `MysqlReplicaTest`, `SplitTransactionTest`, `OnDatabase`, `DatabaseServer`, `ReadBenchmark`, `DeltaFolder`, `Inputs` | They follow new signatures, or share a piece of set-up. Their steps and defaults are the same. |
| All other changed files, and `false-passes.md` | They only gain tests or lines. Some of the new tests are marked `@KnownBug`. |

## Since that review

`DeltaInputTest` excuses delta-rs only in the one case that needs it, and `WaiverScopeTest` again shows that one shard's risk refuses no other. The other two stay as described above.
`verify` now refuses a text export, which `CsvJobsTest` shows.

A second reviewer (a model) read the later changes:

| Test | What changed | Verdict |
|---|---|---|
| `AlarmsTest` | It expects the advice to keep rows that are back. | Stricter. |
| `CertifiedRowsTest` | After a restore that leaves the archive open, it expects the refusal and runs `verify` first. | It follows the changelog, and now asserts that refusal's message, as the reviewer asked. |
| `GateNewsTest` | A file that changes under a proof gives `try-again`, and the repeated gate the old code. | A little weaker as first written. It now asserts the first refusal's reason, as the reviewer asked. |
| `ReturnedRowsTest` | It matches the reworded advice. | It hides [a lost piece of advice](bugs/redaction-strands-checked-top-up.md), which is a known issue now. |
