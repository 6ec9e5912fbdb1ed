# Counts license no DELETE

**Problem.** From 0.4.0 on, a release licensed a `DELETE` in the database if the database's count equalled the export's. But the proof
compares the export with the archive, and the archive is often made from that export. In the trial for the design of database reading, an
ordinary exporter read MySQL's `FLOAT` as text, which has six digits, and so rounded 238,896 of 250,000 values. The counts matched, the shard
was VERIFIED, and the receipt said `database-rows`. `DatabaseContract` now has the two-row case: 1234567 and 1234568 both become 1234570.

## Options

| Option | Why not |
|---|---|
| Keep the license, with a warning about exporters | A script reads `licenses`, and no warning. |
| Ask for a sum of each column beside the count | The operator's SQL and our reader would have to agree on every type's text, and sums miss swapped values. |
| Wait until a release reads the database | The wrong license would be signed until then. |
| Remove `--live-rows` | A wrong count still shows a short export or a late write, and programs use the option. |
| **License only the export's files** | Chosen. Nothing licensed a `DELETE` until [a release compared the content](database-release.md). |

## Earlier receipts

A signed receipt cannot be edited, and bundles must keep it, so it still opens and verifies. What can change is what is said from now on:

- `release` prints one sentence, whatever the recorded receipt says.
- A repeated `release` used to hand out the recorded receipt, whose text licenses the `DELETE`. It now replaces that receipt with one for
  `export-files`, which keeps the earlier count. The ledger could already replace a receipt within one release, for a count given later, so this
  needed no new command. It keeps the first receipt too.
- `inspect-evidence` says of such a receipt that it licenses no `DELETE`. `manifest --out` and `bundle` export the record as it was signed.

A receipt that rests on content has the field `database`, and `Receipt.licensedByCounts` tests for its absence.
Otherwise the next release would replace a sound receipt.
