# What `erase --gone` may give up

## A loss that the source can repair

**Problem.** A tester released a table, lost five archive rows before the script had run, and followed the reports: `erase --gone`, `verify`, `release`. The new script deleted the last copies.
Files behaved alike. Nothing had looked at the source, since a released source counts as gone.

| Option | Why it lost or won |
|---|---|
| Let `release` refuse after an accepted loss | The first release's list or script is already in the operator's hands. The warning must come with the loss. |
| Refuse only for released files at their released versions, or unchanged slices | A touched file and a slice with one late row still hold the rows, and a lost manifest would blind it. |
| Read the source, and compare it with the archive | A half-deleted source has no digest to hold it to, and the operator needs that comparison for the repair anyway. |
| Refuse while the job's source has any data file, or cannot be examined (`63ed3b07`) | It refused sound input: a shard that is accepted beside a new export, and a tenant that was erased after the fact. |
| Refuse `--shards` only if rows are fewer | One late row hid a lost one. The act said "0 rows", and the next release printed the last copy. |
| **Refuse `--shards` if an obligation is unproved, and a released file is there at any version, or the table has rows** | Chosen. It costs a listing and a count, and only after a loss. |

`--match` names its tenants, so it relies on the advice in the report. `--despite-source` is for a loss that was meant, and for a table with only later rows.
Audits ask no database server, so their advice says that a table *may* still hold the rows. Files at a path that the job no longer names are not seen, and no release prints them again.

## After the shard rule has changed

No edit takes a tenant from a release, but a certificate's or a check's shard 0 can now lie in several shards. `--shards 0` took that whole former scope, and `--match` looked only in a tenant's present shard.
The random operator found the first (seed -6022), and was excused from the second.

`--shards` now takes such an obligation only if its own shard and all that may have its tenants are named. `--match` goes by the rule of the tally's record, and holds the tally against all of those shards.
The remainder keeps that rule. Unless a verdict under today's rule has held the rows, any shard that gained a value counts as one that may have them, which can ask for more shards than needed.
The random operator now requires a passing audit after an accepted loss whatever the rule has done.
