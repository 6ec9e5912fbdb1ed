# Proving obligations

## The problem

Version 0.6.0 could compare an archive with one digest for each shard: that of its last release, under the job's present terms. Every other source that may have been
deleted, on a certificate or a check, was handled by inference. `PermitRule`, `PermitCoverage`, `Trail` and the export's `certified` and `unaccounted` guessed from row
counts and manifests whether a later verdict "answered for" an earlier one. The service decided one part of an audit, and `AuditRun` and `BundleAudit` finished it in the
client, with a second audit and made-up releases.

We knew that this was wrong in both directions from 21 tests in `CertifiedRowsTest` that were marked as expected to fail. Some audits passed a loss, and others refused a
whole archive for good. Each earlier fix had moved cases from one group to the other, because a count cannot tell a correction from a loss.

## The options

| Option | Why it lost or won |
|---|---|
| More inference from counts and manifests | Three releases had tried it, and left the 21 cases. |
| Keep a digest for each file, and add up those of the last proof | It reads nothing, but it holds only under the terms of the scan, and a compaction ends it. A frozen archive keeps no such digests. |
| One temporary job for each set of terms | It needs no new task, but it lists, indexes and merges the whole archive for a single sum, and cannot pick files. |
| **Read again under the obligation's own terms, and let the digest decide** | Chosen. A pick can only fail to find rows, so a wrong guess costs a refusal and never a pass. It also replaced `FormerReadings`, since 0.3.0's meanings are only other terms. |

## How the search is ordered

`Prover` tries the cheapest evidence first, and each step looks only for what is still missing.

1. A digest that the scans have made anyway. This is the ordinary case.
2. The files of the last proof, if the manifests show them with the same paths and SHA-256. This is pick 2 without its read.
3. A second read of all rows in scope, for the newest heir first.
4. A second read of the files at the last proof's paths, below the present top folder.

A count is the same under every reading, so once a scope's count is known, step 3 runs only if that equals the owed count, and step 4 only if it is larger. A shard that has
simply lost rows therefore costs no second read. Searches that need the same pick share one read for all their shards. Without that, an archive in the order of time, whose
every file holds every shard, would be read once for each shard. For the same reason the search runs after all of a round's comparisons, and not inside each.

Measured on a cluster of three control nodes and two workers on one machine, with 2 million rows in 224 files, eight shards released and one checked:

| Audit | Files read | Bytes read | Second reads |
|---|---|---|---|
| The archive is whole | 224 | 282,786,836 | 0 |
| A file of the checked shard is gone | 223 | 282,318,401 | 0 |

A third audit passed although the leader was killed during its listing, and left one `AUDITED` event. `ProofsTest` holds that late files on both sides need no second read.

## What makes an heir sound

An audit may pick any rows. An heir may not: the pick must lie within the rows and columns that the verdict compared, or a later proof of the heir would say nothing of the
obligation. `HeirSearch` therefore tries a record only if the job has its columns and range. It uses the record's own shard rule only if no value has left that shard,
and otherwise today's. Unchanged files count for an heir only under the same path and settings, since other `names` would take other values from the same bytes.

An equal digest needs the same order of slots. Under another order, it would be the digest of rows whose values have changed columns.

## Decisions that the design left open

- **Pick 2 goes by path, not by checksum.** A set of every checksum would have to be loaded by each task, which is quadratic at 20 million files. Paths are sorted, so a
  task reads only the pages that overlap its own files. A file that is renamed within the archive is thus not picked until a `verify` has seen it there.
- **Only the obligation and its three latest heirs have their files tried.** A live archive gains an heir a day, and each try passes over a manifest.
- **A released shard that equals a later digest is certified on that digest's source.** With the released source, its certificate would state 6 source rows and 7 archive
  rows, and the gate would record an obligation that has no heir.
- **An audit's result is a stored report.** It used to be derived from the verdicts and from counters of runs, which needed a rule for every verdict that the audit had not
  reached. Now no shard passes without the report. The ledger keeps the last eight.
- **An audit gives a verdict only to a shard whose source is released.** It used to compare a changed source, and the client then ran a second audit to undo that.
- **A bundle is audited from a temporary job,** which gets no blanks. A real restore would call every unreleased shard `unaccounted`.
- **The obligations in an export are signed as text.** A signature over re-encoded JSON would break with the first field that a later version adds. The exporting
  deployment signs them, so after a restore `--key` needs both deployments' keys. Without that, whoever had the passphrase could mark a release as retired.
- **The audit asks about expiry without the gate's look at the folders around the sides.** A released source's bucket may be closed by then, and that refusal would have
  counted as a store that does not tell, and hidden a real date.

## Wrong guesses

- We expected "its files are gone", after a second release and a new `source.snapshot`, to come from the second release. Three releases in a row on 0.6.0, with new files and new
  snapshots, did not show it. A `_SUCCESS` file that arrives after the release does: it changes the listing's digest, which stood for "all files are there". Now the data files are compared.
- The first version reported a blank as `file-unsupported` when the archive could not be read. The random operator found that in 600 sequences. Blanks and vanished sources need no
  read of the archive, so they are now reported first.
- The random operator also called a VERIFIED false when a released shard equalled an heir whose source was gone. There its model was out of date, and it now accepts the rows
  of an earlier verdict, provided that they still hold every released row.
- We first counted a proof under 0.6.0's reading of Trino's timestamps like any other. A tester showed two faults. `release` printed the only right copy of a misread
  value, and a sound archive that Trino later shifted by two days passed its audit. Such a proof now carries an objection, which stops the gate. And once today's reading
  has given a digest, the ledger raises that record's reader, so the former reading is never tried on it again. Allowing it only for the files of the release's manifest
  would have failed every sound compaction by Trino.

## Later picks

[top-ups.md](top-ups.md) adds two picks by keys, which come after all of these steps.

## Former readings, edits, and released files that remain

A digest of an earlier version is also tried as that version read values, until today's reading has given it once. If only 0.6.0's reading of Trino's old timestamps
gives it, the shard is VERIFIED with the objection `read-back`, which stops the gate.

`EditRule` refuses any edit under which the job would no longer compare a release's rows. Optional columns and entries of the shard map may still be added. A released
column may become optional or have its place in the files uncompared, but not both.

Released files that are still there must bear out their release whenever they are read again, as after an upgrade. If they have a fault, another
checksum, other rows or a column that the release lacks, the source is judged as it is, or refused if it is half deleted, and nothing more is printed.
If they cannot be listed or read, or no longer fit the source's settings, the shard stays VERIFIED with an objection, and nothing more is printed until
a later run has read them. A finding of other rows stays with the release until all its files give its digest again. A listing that has more released files than the one before, as after a failed mount, voids the shard.

[Advice](../docs/repairing.md#rows-to-keep) keeps a repair from removing owed rows.

A release also stores a 40-bit fingerprint of each source file, by which a late file still voids the shard if the manifest is lost.
That fails with a chance under 2^-29, but no deletion rests on it. If the source's manifest pages are lost in mid-deletion, a file is printed only if the ledger
has its *seal*, a keyed 96-bit hash of its path, version and SHA-256.

## What an audit and a restore change

An audit reads the archive where and as the job file says, and refuses a job file whose key, range, columns or shard rule differ from a release's. It changes no job.
It updates verdicts and the obligations' states only if it read the kept job's own archive, and the job file adds no column, setting or entry of the map to that job.
It says at which [place](../docs/stores.md#places) it read, and warns if that is not the job's. It does not start if it sees an object in cold storage within 8 seconds.

`restore --bundle` adds all that the bundle holds to a state or cluster, in any order. It replaces a job of the same name that has no release, and keeps what that job
owed. The bundle may predate a release, so from then on every `extra` key is marked to be kept. Each unreleased shard also gets a *blank*, an obligation without a
digest, which ends when the shard is VERIFIED or the blank is withdrawn. A recovery or a detected rollback does the same.

`restore` exits with 2 if the bundle's releases conflict with the ledger's, or a part of a manifest is damaged. The ledger still takes the bundle's obligations, so audits test them, but keep that bundle.

Released files that are still there must bear out their release whenever they are read again, as after an upgrade. Otherwise `release` prints nothing more.
A digest of an earlier version is also tried as that version read values.
