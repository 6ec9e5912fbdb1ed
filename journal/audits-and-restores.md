# Audits that change nothing, and imports that prove themselves

**Problem.** In 0.3.0 `audit` was `verify` with a flag. So it replaced the kept job with last wave's file, needed the source's bucket, and
could not be pointed at an archive that had moved. `import` committed whatever it was given, and the service then signed those statements
with its own key. A bundle's sealed digests were never compared with the certificates beside them.

## Where an audit runs

| Option | For | Against |
|---|---|---|
| Always a run of the kept job | A rotten file is compared with its recorded checksum, and blocks releases at once | Cannot read another location without editing the job |
| Always a temporary copy of the job, without sources | Needs only the archive, by construction | Its findings reach the kept job late or never |
| On the client, from an export | No change to the ledger | One machine would read 300 TB |
| A pipeline of its own | Clean results | A second copy of listing, scanning and fail-over |

We use the first for the job's own location, and the second for any other and for bundles. These were weighed by reasoning, not timed: each reads the
archive once. The copy is an ordinary ledger job marked `temporary`, so it survives a fail-over with no new code. It is named by a hash of its content, so
equal audits share it. The leader removes it after ten idle minutes, because a client that removed it could take the result from another client.

**A wrong guess.** We assumed that a run of the kept job always answers the audit's question. A test with a late source file showed otherwise: the shard's
verdict is then about the new source, and was REFUSED although the archive was whole. For just those shards the command now runs a second audit on a copy.
That reads the archive twice, in a rare case. A result of its own in the ledger would save the second read, and is the better design if the case proves common.

**Cold objects.** The leader lists the archive's first 20,000 objects before it starts. That is a sample: a cold object further on still
ends the audit as unreadable. Counting them in the workers' full listing would be exact, and was not built.

## What ties a bundle together

Each certificate already held a commitment to the hash key, the shard and the digest, so old bundles can be checked as well as new ones. Opening a
bundle recomputes it for every release. The sealed file must also be about exactly the receipts in the ZIP, or an older sealed file of the same state would pass
while it lacked the last wave.

`inspect-evidence` without the passphrase cannot test a commitment. Having the service sign the sealed file's hash would mean signing what a client
handed in. Instead the sealed file's header has a hash of its receipts as AES-GCM associated data. That exposes a mix-up without the passphrase. It does not expose a
forger, so the command says that the digests were not tested.

An export now carries each release's envelopes and signer, and a restored release is always shown with those. A bare export of 0.3.0 has none; it is
accepted, and stays unsigned. The imported id is replaced, since it names a folder that gets emptied.

We first compared a release's columns with those that its certificate states. We narrowed that to the key and the range: an optional column
that is added between a verdict and its release could make an honest job impossible to bundle, and wrong columns fail the digest anyway.

## Sources that a bundle watches

A ledger remembers each shard's last VERIFIED, so its audit notices a source that has gone without an obligation. A bundle had no verdicts. Its audit called such a shard `retired` if an older release had been, and
passed over a shard that its own ledger had just called `unaccounted`.

| Option | Why it lost, or won |
|---|---|
| A blank for each such shard | It fails while the source is still in place. |
| Listing every source that the ledger would list | An auditor who has only the archive would fail each bundle of a job that is released in waves. |
| **Listing the sources of retired shards that were verified again, and those that the ledger had already missed** | The bundle names each with its last manifest, under its signature. Any other shard is reported as not covered. |

## Versions of a certificate

The readable terms only add fields, and 0.3.0's manual has auditors test for `…:v1`. A range narrows the claim, though, and an old script must not take it for
a claim about the whole table. So a statement is `v2` exactly when it has a range.

## A bundle from a damaged work store

If the work store has lost part of a manifest, `bundle` saves the rest and names the shards. If it has lost the shard map, `bundle` and `audit` take the job file's,
provided that it is the same. `bundle` also names any release that 0.3.0 imported without signatures, and leaves out its documents.

## A restore that conflicts

`restore` exits with 2 if the job has releases here under another hash key or other terms, as when a wave was released in a new state before the restore, or if a shard
was released here with other rows and neither release is known to follow the other. The ledger still takes the bundle's obligations, so audits test them, but keep that bundle. It also exits with 2 if a part of a manifest is damaged. Everything else is then
restored, so restore another copy of the bundle too.
