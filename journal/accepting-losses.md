# What `erase --gone` may give up

## A loss that the source can repair

**Problem.** A tester released a table, lost five archive rows before the script had run, and followed the reports: `erase --gone`, `verify`, `release`. The new script deleted the last copies.
Files behaved alike. Nothing had looked at the source, since a released source counts as gone.

| Option | Why it lost or won |
|---|---|
| Refuse only for released files at their released versions, or unchanged slices | A touched file and a slice with one late row still hold the rows, and a lost manifest would blind it. |
| Read the source, and compare it with the archive | A half-deleted source has no digest to hold it to, and the operator needs that comparison for the repair anyway. |
| Refuse while the job's source has any data file, or cannot be examined (`63ed3b07`) | It refused sound input: a shard that is accepted beside a new export, and a tenant that was erased after the fact. |
| Refuse `--shards` only if rows are fewer | One late row hid a lost one. The act said "0 rows", and the next release printed the last copy. |
| Refuse `--shards` if an obligation is unproved and its source is there, unless `--despite-source` is given (`74c7fc02`) | An unmounted source looked deleted, `--match` was exempt, and a table with only late rows was refused. It took three patches and an option. |
| Let the gate refuse every verdict after an accepted loss | Each later top-up would need a waiver, although its source holds nothing that was lost. |
| **`--gone` never looks at the source. The gate refuses to license a row that was not compared after the loss.** | Chosen. |

We had first rejected a refusal at the gate, since the first release's list is already in the operator's hands. That was the wrong reason: no refusal takes that list back, and both the failed audit and the act say to stop using it.
Only the gate sees the source at the moment that matters, so it need not guess whether an absent source will come back. The rule reads nothing more, and `--waive` is the signed way past it.
If the rows are restored and accepted again, the obligation's remainder is its own digest, and the gate passes.

The act's signed record lists the `unproved` obligations, and the gate reads that list. So bundles and restores carry it, and the ledger has no new field. The first such act of each obligation never moves to the evidence.
The record also says `exact: false`. Its `rows` is a difference of counts, which misses altered rows and those that late ones replace.

**What it does not do.** A certificate or check of an export reads no database, so only a release sees that table. Acts of builds before this rule list nothing, and stop no gate.
A digest cannot tell a part of a release from other rows, so a half-deleted top-up from after the loss can need a waiver too, until its deletion is finished.

## After the shard rule has changed

No edit takes a tenant from a release, but a certificate's or a check's shard 0 can now lie in several shards. `--shards 0` took that whole former scope, and `--match` looked only in a tenant's present shard.
The random operator found the first (seed -6022), and was excused from the second.

`--shards` now takes such an obligation only if its own shard and all that may have its tenants are named. `--match` goes by the rule of the tally's record, and holds the tally against all of those shards.
The remainder keeps that rule. Unless a verdict under today's rule has held the rows, any shard that gained a value counts as one that may have them, which can ask for more shards than needed.
The random operator now requires a passing audit after an accepted loss whatever the rule has done.

## Another job's gate

The gate's test for an accepted loss looks only at its own job. A tester released the same source under a second job that left the damaged column uncompared. The rule on last copies then asked whether the first job's rows were at their home, and the accepted remainder said yes.
Calling such an obligation unproved for good lost, since every later job that leaves a column out would have needed a waiver. It now counts as unproved only against a source that has one of its released files, by checksum, or is its database table.

Restoring the rows and accepting again opens the gate only if the shard then has exactly the released digest. After an erasure or late rows it takes `--waive`, and the refusal says so.
