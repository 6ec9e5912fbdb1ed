# Encryption keys and replication

Written for 0.9.0. Two things can take an archive away while every listing, ETag and lifecycle rule stays the same. A tester (a model) showed both on a mock
of S3, as `replica_is_released` and `kms_key_gone_before_release`. Nothing here ran on Amazon.
On two real MinIO servers, the gate refused under replicated delete markers, replicated deletions of versions, a removed key and a replaced one, and passed once each was undone.

## Replication

S3 Replication copies delete markers if a rule says so, and by default under a rule of the first schema, which has no `Filter`. MinIO can replicate the
deletion of versions too. So deleting a released source could delete its archive.

| Option | Requests | Why not |
|---|---|---|
| Refuse a twin that says `x-amz-replication-status`, as first designed | One for each twin, or a sample | A delete marker goes by the object's name, and not by its bytes or its history. An archive that `aws s3 sync` filled before the rule was made has no such header, and a file rewritten in place is no twin. Both would be lost. |
| Read every source bucket's rules | One | Every user would need a new right, though most archives have other names than their sources. |
| **Read the rules only where the folders' names overlap** | Two listings and one request for each such pair | Chosen |

A replica keeps its name, so comparing the two top folders without their buckets is exact, and costs nothing. If they overlap, a worker lists one page of each.
That spares an archive at a bucket's root, which overlaps every name, and a source that is gone. Only then are the rules read.

- Rules that may not be read refuse. The header cannot stand in for them, for the reason in the table's first row.
- A store that knows no such request is judged by the header on 16 files. That is only a precaution, since such a store needs `separate-copy` anyway.
- A source that another job gave up, and that may no longer be listed, is also judged by the header. Otherwise a closed account would stop gates for ever. It [now needs a waiver](bugs/silent-source-counts-as-empty.md).
- Tags and priorities can only take objects out of a rule, and are ignored. So a few sound set-ups are refused.

The search for expiry holds an archive against its own sources, so audits and other jobs' homes get the test too. An audit only warns, as it does whenever a
store leaves a lifetime open. `ReplicaStep` covers the two directions between jobs. Nothing is stored, so earlier verdicts are tested like new ones.

## Keys

A KMS key that is disabled or pending deletion fails every GET, but a plain HEAD still succeeds and names the key. One byte read under each key shows whether it works.
The hard part is to know the keys, since no listing has them.

| Option | Requests for 22 million files | Verdict |
|---|---|---|
| A HEAD for each file | 22 million, or 67 minutes at 5,500 a second | Exact. Every store but Amazon's already gets these for expiry, so there the keys come free. |
| A sample, and every file if it shows two keys | About 1,200 if one task has them all, and one more for each hour of writing | Built first, and removed. It missed a key that only a few files had, if they were written in the same hours as the others. |
| One witness for each key in a scan's result, merged by the leader | One for each key | Not built. A key for each tenant would pass through the leader, a witness can be deleted from an inherited scan or a live archive, and it need not hold the asked shard's rows. |
| **Each file's key in its line of the manifest** | Two for each key of a page, so about 22,000 with 2,000 files a page | Chosen |

Every read already gets the key in a header, so the scan sends no further request. The line goes wherever the file's checksum goes: into an inherited scan, a live archive's
pages, the proof of another job's home, and under the certificate's signature. The gate's workers read those pages anyway, and nothing passes through the leader.
In the tests, a gate sends under 10 HEADs for 400 files, and finds the one file in the middle that has another key.

- **A record can be out of date,** since `UpdateObjectEncryption` keeps the ETag and the time. So the gate sends a HEAD for the first and the last file of each key on a page,
  and tries the key that it names now. If either differs from the record, it asks about all those files. That catches a batch job, but not single files between two
  unchanged ones. Only a request for each file can, which an audit makes, and [a gate too if it can afford them](#asking-each-file).
- **A page without the field is not believed,** and each of its files gets a HEAD. That is why a file without a key says `no-key`. So the verdicts of earlier releases are tested exactly, but slowly.
  Other stores get that HEAD anyway, and their unencrypted archives keep the pages that they had.
- **The key is no part of the content.** Two pages that differ in it compare as equal, so new encryption voids nothing. But a manifest that is lost cannot be made again after it, nor can one of 0.8.0 that
  now gains keys. In a trial on MinIO, `verify` then gave the shard a new certificate, and its release and audit passed.
- The field was added to page format 2. A format 3 would have been cleaner, but the manual's script for auditors tells pages by `[12]`, and would silently have left out their files.
- A table's metadata and delete files are in no page, and each gets a HEAD.

An object in an archive tier gives no byte, and refusing it would refuse sound archives. So a warm object of the same key is preferred, and otherwise a HEAD asks for
the checksum, for which Amazon documents that it needs `kms:Decrypt`. A cold object without a checksum proves nothing. Neither does a read that S3 serves from a cached Bucket Key.
The design also wanted a warning if the source shares the archive's key. That is not built.

## Asking each file

The limit below was [removed later](bugs/large-gate-trusts-recorded-keys.md).

This was added later in the work on 0.9.0. Amazon's reference for `UpdateObjectEncryption` says that it moves no data, and keeps the storage class, the dates, the ETag and the checksum. A listing has no field for encryption.
So nothing but a HEAD or GET of the file shows a new key. An S3 Inventory is a day old, and CloudTrail's data events are off by default, so neither can vouch for a file.

The figures are computed from Amazon's 5,500 requests a second for one prefix and $0.40 for a million HEADs. Nothing ran on Amazon.

| A gate for | Files | Time | Price |
|---|---|---|---|
| One of 150 shards, with folders by tenant | 133,000 | 24 s | $0.05 |
| The limit | 300,000 | 55 s | $0.12 |
| All shards, or one shard of an archive whose files mix all | 20 million | 61 min | $8 |

The price is no obstacle, but an hour is: the gate should take two minutes, and its answer ages while it asks. Amazon spreads a busy bucket over more prefixes only gradually, and throttles production meanwhile.
So `check` and `release` ask each file of the job's own archive up to the limit, and above it take the recorded keys as before. The manual names that limit, and the operator can stay below it by releasing a few shards at a time.

- The first pass counts the files whose record it took, and a second asks them. That reads the pages twice. A budget for each task would save this, but pages are dealt unevenly, so no exact limit could be stated,
  and a large gate would spend a minute on a sample of 1.5%.
- The limit is for the whole gate, since each shard of a live archive has its own node.
- Other jobs' homes keep the recorded keys. Each was asked by its own gate, and one gate may look at a hundred of them. A certificate permits no deletion, and keeps them too.

## What a tester (a model) found

These trials ran the real programs on a mock of S3. A mock is not taken for Amazon, so each file got a HEAD, and only the project's tests cover the choice of two files for each key.

- One disabled key among 300 files stopped the release. So did names that were empty, or had a tab, an accent or quotes. Those, backslashes and 2,000 characters passed the manual's script, an audit and a bundle.
- States and bundles of 0.8.0, encrypted or not, were verified, audited, topped up and restored. After the upgrade's `verify`, their certificates passed the gate, with their old pages.
- **A wipe of the work store voids certificates that it used to spare,** if the rebuilt pages have other keys than the lost ones. The mock showed this for an encrypted archive of 0.8.0, and after new encryption.
  By the code, it holds for every archive of 0.8.0 on Amazon, which gains `no-key`. No row is at risk: a new certificate finished a half-deleted release, and the audit passed.
  Copying the bundle's manifests back before `verify` kept the old certificates, but copying them afterwards did not. It is a known bug. Keys kept beside the signed pages, rather than in them, would avoid it.
