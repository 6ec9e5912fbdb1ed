# Leads on restores, recovery and the gate

These came from reading the journal and the history of 0.7.0, or were seen once. An outcome that rests on reading alone says so.

| Lead | Outcome |
|---|---|
| `erase --gone` by builds before its `unproved` field stops no gate. | No bug of any release, since only unreleased builds wrote such acts. |
| The gate misses a last copy in a table whose name was not recorded. | Fixed: [no name excuses an obligation](no-guess-at-the-gate.md). |
| A moved or rewritten archive, or a column only in file names | Fixed by the same change |
| The marks miss a rollback of the last tenth of a second. | [Fixed](bugs/release-without-mark-is-forgotten.md) for every reply that permits a deletion. A verdict or void of that moment can still be lost if most disks go back, and the gate lists again anyway. |
| A bundle from before a `withdraw` misses it. | [No fix is possible](what-nothing-can-tell.md): it has the bytes that it had while it was the latest. `CertifiedRowsTest` has the expected failure. |
| A ledger is rolled back with its witness. | [No fix is possible](bugs/rollback-with-witness-forgets-release.md), as a trial on a real cluster shows. The latest bundle is the cure. |
| A witness cannot be reached. | [Fixed](bugs/release-without-its-witness.md) |
| An old majority runs through a recovery. | Fixed for deletions. For reads, [a strict lease was tried and undone](epoch-lease.md). `OpenSilencesTest` has the expected failure. |
| A disk from before a revocation | [Fixed](bugs/old-disk-and-wiped-store-accept-revoked-node.md) unless the work store is as old, for which that entry has the sound twin. `BlankNodeTest` has the expected failure. |
| A verdict that is older than another job's obligation stays VERIFIED on a gateway to its cleared files. | No bug, by reading. Its files and rows are those that were compared, and `certificate`, `check` and `release` all refuse. The deletion voids it. |
| Obligations from before pins are exempt from the gateway test. | [Fixed](bugs/audit-exempts-releases-before-pins.md) |
| `check` does not see that a table holds an accepted loss's last copy. | [Fixed](bugs/check-passes-table-with-accepted-loss.md) |
| A job that is restored alone closes a shared erasure. | [Fixed](bugs/restored-job-closes-shared-erasure.md) |
| Advice to `withdraw` or `retire` lacks `--reason`. | Fixed: `ActAdvice` words all of it. |
| A list of keys is stale. | [No fix is possible](what-nothing-can-tell.md#the-proposed-cures) for a saved list. `verify` is the proposed check before a repair. |
| Bundles of format 5 or earlier have an unsigned job. | No fix is possible, since nothing can sign them now, and a job's path may rightly differ from its certificates'. The edit needs the passphrase, whose holder can audit a copy anyway, and the report names the path that it read. |
| `Custody.union` keeps the ledger's older homes. | [Fixed](bugs/restore-keeps-archive-before-move.md), and [again](bugs/twice-moved-archive-moves-back.md) |
| The gate drops moves if a manifest is lost. | [Nothing passes by it](lost-evidence.md), by reading. The old job's audit fails until its `archive.path` names the new archive. |
| No bundle has what a forgotten job's retired release covers. | [Fixed](bugs/bundle-lacks-forgotten-covers.md) |
| After `retire`, a bundle lacks the receipt. | [Fixed](bugs/bundle-lacks-retired-receipt.md) |
| `restore` keeps a stolen hash key. | [Fixed](bugs/restored-job-keeps-stolen-hash-key.md) |
| A waiver for no obligation later freed a last copy. | [Fixed](bugs/waiver-covers-later-obligations.md) |
| A passed `lastAudit` stays after a worker's revocation. | No bug, by reading. It tells of a past audit, no gate rests on it, and the manual says to audit again. |
| Audits starve a slow gate. | [Fixed](bugs/audits-starve-a-slow-gate.md) |
| An audit holds all files to the longest obligation. | [Open](bugs/audit-holds-late-file-to-longest-obligation.md), a needless refusal |
| Four sound flows of 0.6.0 need a signed act. | No bug: [each has a twin that loses a column](the-gate.md). |
| A rewritten copy lists released keys. | [Open](bugs/k5-rewritten-copy-lists-released-keys.md) after a failed attempt. The keys are marked to be kept. |
| An archive that was moved in part fails its audit. | [Open](bugs/partly-moved-archive-reports-loss.md), a needless refusal |
| Releases of 0.5.0 get stuck after a wipe, and those of 0.3.0 after a reordering. | Open, in `OpenOldReleasesTest` and `OpenFormerOrdersTest`. The first kept no checksum of a file outside the work store, and the second only a hash of the order. |

## Why chained receipts were not built

The proposal was that each receipt names the one before it, and that a client presents its last. After a rollback that takes the witness along, the ledger is byte for byte one on which the lost commands never ran. So only something that the caller has kept can tell.
If shardproof keeps it for the caller, that file is the witness, which the case has rolled back. If the operator keeps it, the latest bundle is that receipt: `restore` takes it, and brings the lost release back as well. A caller who presents nothing, or an older receipt, looks like a new or another caller, so no chain can make it mandatory.
A cluster's clients keep no witness of their own. One would help where a client's disk outlives the rollback of all nodes and the work store. It has not been tried.
