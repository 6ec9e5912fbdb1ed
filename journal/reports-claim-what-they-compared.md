# A report claims only what it compared

Written for 0.9.0.

## The problem

Testers of 0.8.0 (models) found seven reports that said more than was known. One could destroy rows: after `erase --gone` and a restore of the lost rows, the
status page said to delete "erased rows that have come back". The command line had been mended for this, but the page had its own rules in JavaScript.
Each of the others took a fact about one moment, or about some shards, for a fact about now or about all.

## Advice has one source

| Option | Result |
|---|---|
| Mend the page's sentence | Leaves two sets of rules, which is how the bug came about. |
| Advice on each shard | Repeats one sentence up to 10,000 times in every poll, and a shard does not know the job's doubt. |
| A computed property of the status | The command line fetches each shard's keys lazily while it prints, so a second pass over the shards would fetch them twice. |
| **A list in the status, which the service fills** | Chosen. `api.Advice` groups shards by finding, and both clients only lay it out. |

A status is no fresh look at the stores, so this advice never permits removing an archive row. The ledger cannot tell a restored loss from a returned erasure
by `rowsAfterErasures`, which is what the page had tried. The page's legend now only says what its marks mean. Another job's alarm has a banner, since a closed `select` hides its options.

## An ended alarm stays ended

An audit that could not read the archive raises an alarm, which a later VERIFIED ends. That ending was inferred from the verdict that stood, so any void brought the alarm back.
The history could not replace it: a verdict that a listing merely confirms makes no event, and old events give way. So each shard's trail now keeps the last listing at which it stood VERIFIED.
Only jobs that have had an audit pay for that, with one timestamp a shard.

## A differing table is an alarm

The gate told only its caller that a table differs from its export. It now records the finding, and a later passed comparison ends it. Voiding the verdict was rejected, since the export
still equals the archive, and `verify` would pass it again at once. An outage or an unsupported server compares nothing, so it neither raises nor ends the alarm.
The design had no way out for a database that is gone for good, so a new release of the export alone also ends it. A tester then [mended both endings](bugs/table-alarm-ends-wrongly.md).

## An audit of nothing

The plan was one more condition in `AuditReport.passed`. But replay calls that method, and the service signs a kept report anew on each request, so old ledgers and old records would have changed.
The leader now stores `onlyRetired` in the report. Such an audit has neither passed nor failed, and `status` passes over it. Its exit status stays 0, as the manual promises for retired shards.

## `explain`

It holds each file to the version in the verdict's manifest, and asks for `verify` otherwise. A page's first and last path say whether it can name the file, so it reads few pages of a large archive.
A repair by a new file changes no named file, so the findings are worded in the past tense. A database's table is still read as it is now.

For a key past the cap, the find proposed adding files and equality to `offenders --all`. That would still leave `explain` refusing such keys. It now searches the shard's files itself, leaving out
other shards' files and folders that name another value of the key. It names no kind, and says so if it left files out. **This reads the shard's whole source on the client,** which was not timed at scale. The key indexes could narrow it, but need the hash key. It [now has a bound](bugs/explain-searches-without-bound.md).

## Bundles

Sealing only a table's slices would have left tallies, earlier shard maps and lists of erased rows in the open, which quote or confirm values too. So the rule is turned round: only manifests stay open, by the test that already decides what a reader may fetch.

| Option | Result |
|---|---|
| Put the objects into the sealed export | A restore holds that several times over in memory, and sends it to the leader in one piece. |
| Seal each under the passphrase | 600,000 rounds of PBKDF2 for each object |
| **Seal each under a key derived from the hash key** | Chosen. The hash key is already sealed, so the export needs no new field. A file's name ends in its own SHA-256, so damage still shows without the passphrase. |

What remains open to view: where a table is itself the source, its manifest has each slice's unkeyed SHA-256, which can confirm a guess at a slice of very few rows. Certificates commit to those manifests, so they cannot change.

A tester (a model) judged that by reading. A slice's checksum is the SHA-256 of its rows' sorted SHA-256s, so a guess must have every column of every row right at once. That is feasible for a slice of one or two rows
without free text or random ids, and for no other. The SHA-256 of a tiny Parquet file shows as much, and the guarded script computes the checksum in the database, which must not get the hash key. So the manual names it as a limit.
