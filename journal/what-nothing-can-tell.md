# What nothing can tell from a sound case

A known risk may stay only if there is a sound case in which shardproof gets the very same answers. Refusing the one would then refuse the other, so the remedy has to be
a precaution. This entry names that sound twin for each risk in [the manual](../docs/guarantees.md#what-can-still-lose-a-row), in the same order. These are arguments, and not machine-checked proofs.

## Cases that can lose a row

| Case | Why it looks sound |
|---|---|
| The export differs from the database, with equal counts. | Without `source.database`, only the files and a count are seen. They are also the faithful export of a database that really holds those values. |
| A release reads a restored copy. | A copy that has been promoted to primary answers alike. Which server the application writes to is recorded on neither. The guarded statements run where the rows are deleted, so they can tell. See [the database's release](database-release.md). |
| An assumption about a store is false. | No S3 request shows a hidden file, a hidden lifetime, or a gateway that serves one file under two names. That is why the job must state these. See [what a store can hide](what-a-store-can-hide.md). |
| An endpoint answers every worker of a gate from an older copy. | Every answer may be the copy's, which is what the real store would say had it never changed. Asking again only improves the odds. See [pinned places](pinned-places.md) and [counting listers](counting-listers.md). |
| A file changes before a deletion by name, or the archive loses rows later. | The change comes after the last request, so every answer was that of a sound case. The next audit finds a loss in the archive. |
| Equal bytes are written between a guarded deletion's listing and its request, without versioning. | In one world the object was written again, and in the other it was not. The ETag, which is the only condition that Amazon's ordinary buckets take, is the same, and both buckets end empty. See [the options](deleting-the-very-files.md#a-write-between-the-listing-and-the-deletion). |
| Under `unique: false`, late rows equal those of a job that the ledger does not know. | In one world the archive's row is the copy of a row that another ledger released, and in the other it is the copy of this source's row. The files and this ledger are the same in both. |
| Under `unique: false`, late rows are exported into the folder from which an archive was moved by hand. | In one world that folder has twins, and in the other it has the old archive after a compaction, which a migration is now to release. Both have new files with the owed rows. Once a release has vacated the folder, new files in it do count as late. |
| A saved SQL script runs after a loss in the archive. | The script asks only its database, which answers alike in both worlds. A deadline in the script would narrow the gap and not close it, and would stop whoever finishes with the saved script after losing the work store. Calling shardproof from psql would need its program and credentials on the database's host. |
| An old bundle is audited. | It has the bytes that it had while it was the latest, and its audit by design asks no ledger. |
| Old control nodes run on through a recovery that uses another work store. | They share nothing with the recovered cluster, so nothing that they can read has changed. See [the lease](epoch-lease.md). |
| A ledger is rolled back with its witness or work store, and with the client's [checkpoints](client-checkpoints.md). | Everything that the lost commands wrote is gone, so it is the ledger on which they never ran. See [old disks](old-disks.md). |
| A list of keys is older than a loss elsewhere. | The list was right when `verify` made it, and a saved list cannot be called back. |
| A moved or rewritten archive is taken for another table. | Once its paths and bytes differ, only names link it to the earlier archive. An unrelated table can have the same column names and status files. See [the gate](the-gate.md). |
| An owed column lies only in file names, or in unnamed folders that the pattern spells out. | Every sound export has file names and fixed folders too, and nothing marks `eu/` or `7.parquet` as the value of a column. |

The last two are weaker than the rest. The gate could catch them by proving every obligation of every job at its home before each release. That would make each gate depend on all
other archives, so that one unreachable archive would refuse every unrelated table. They are impossible to tell only from the job's own two sides.

Two tables in sibling folders, with the same key and ranges that do not overlap, look exactly like two months of one table, but for the words in their folders' names.
That one is a choice too: an erasure could reach no other month, at the price of one `erase` for each. See [erasures](erasures.md#two-archives-below-one-top-folder).

## The proposed cures

A reviewer (a model) objected that each twin holds only for the requests that shardproof makes today, and proposed a cure for each. These are the ones about files and stores.

| Case | Proposal | Outcome |
|---|---|---|
| A file changes before its deletion. | Guarded deletions | [Built](bugs/overwritten-file-deleted-by-name.md) for disks and S3. MinIO ignores the condition, so the script [compares the ETags itself](bugs/minio-ignores-guarded-deletion.md) too. |
| The export differs from the database. | Require `source.database`, or a waiver. | Without the database's address there is no request to make, and a waiver shows nothing. Such a release permits only the deletion of the export's files, which loses no row that the archive lacks. |
| `visible-expiry` is false. | Read SeaweedFS's lifetimes. | Tried on 4.18 with one file under a `ttl` of 7 days and one without. HeadObject, GetObjectAttributes, GetObjectTagging, GetObjectRetention and the bucket's lifecycle answered alike. Only the filer's own port showed it. That is another service, whose address no job gives, so this one could be told with a new setting. |
| `separate-copy` is false. | Times, and a canary file | Times now refuse a gateway, [also in whole seconds](bugs/gateway-with-whole-seconds.md). A canary failed in the trial below. It would also need the right to write to a side, which the manual's policy withholds so that no bug of ours can harm the data. |
| `complete-listing` is false, or the store hides an archive file. | Require `source.rows`, or an inventory. | Only a request for its exact name shows such a file, and nothing in the store gives the name. A count does, and the refusal already asks for one first. Requiring it would make an operator who has none count the listed files. A table's log is such an inventory, and is used as one. |
| An endpoint answers from an older copy. | A fresh marker that each listing must show | Each page is a request of its own, and only one page holds the marker. Replicas also copy object by object, so one can have the marker and still show a deleted file. No request names the copy that answers it. |
| The archive loses rows later. | Require versioning or Object Lock. | No request sees the future. Neither setting outlasts the loss of the bucket, disks have neither, and Object Lock forbids erasures. |
| An old bundle is audited. | An expiry, or a counter beside the archive | An expiry would end the audits of a bundle that is still the latest. A counter needs the right to write to the archive, and a rollback of the archive takes it along. An audit with the ledger does tell. |
| A list of keys is older than a loss. | Stamp it, and check it before a repair. | `verify` is that check, and reads only what has changed. A loss after the last check is again in the future. |
| A skipped file's bytes change under one version. | An option to read skipped files at a release | `audit` is that option. Unchanged files that were not skipped are not read again either. |

## Trials of the cures

We played each cure by hand against real servers, beside the unchanged program, before building any. None of these was built.

| Cure | Trial | Result |
|---|---|---|
| A canary for `separate-copy` | `rclone serve s3` served the source folder as the archive. | Ten seconds after a canary was written to the folder, the gateway answered 404 and did not list it, as a true copy would. A canary that was sent through the gateway did appear in the folder, but with `--read-only` it could not be sent. The test of times refused the gateway in each of three set-ups, without a write. |
| A fresh marker against an older copy | MinIO replicated a bucket without its deletions. The archive file was deleted on the primary, and then a marker was written. | The replica listed the marker and the deleted file. Its answers to eleven kinds of request about the file and the bucket, versions and replication among them, were the same before and after the deletion. Its header `x-amz-replication-status` says `REPLICA`, but so would that of a sound archive that replication has filled. |
| Object Lock against a later loss | An archive file on MinIO had a compliance lock until 2099, and was released. Its folder on the drive was then removed. | No version was left. The audit failed, as it does without a lock. |
| A count against a hidden file | `OtherStoresTest` hides files in three ways on MinIO and SeaweedFS. | The count shows each. Without it, [3,770 requests](bugs/k09-minio-hides-file.md) got the same answers with and without the file. [Names are suspected again](bugs/minio-folder-names-pass.md). |

For three rows, the fact lies outside everything that the command is given. We built each case and its sound twin with the real programs, and compared all that any request could reach.

| Risk | Trial | Result |
|---|---|---|
| The export differs from the database. | Two PostgreSQL tables were exported through a cast to eight characters, which cut the texts of only one. | The job files and all files of both sides had the same SHA-256, and none named a server. So no request could tell. Both releases said that they license no DELETE in the database. With `source.database`, the sound table was released, and the other was refused as `database-differs`. |
| An old bundle is audited. | After the bundle, a second batch was exported, archived, released and deleted. Its archive file was then lost. | Both sides had the same bytes as on the bundle's day. By `strace`, the audit reads the bundle and looks at both sides, and opens no connection. The later release is only in the ledger, whose audit failed. Before the loss, the old bundle's audit had failed too, and said to keep the added rows. |
| The same, with a counter of releases | We kept a counter by hand, first in the archive's folder and then beside it. | In the folder, `verify` refused it as a file that may hide rows. Beside it, the counter outlasted the lost file, and so would have told. But it needs the right to write to the archive's store, and a restore of that whole store takes it along. It was not built. |
| A list of keys is older than a loss. | A second job listed a key as `altered`, without `_keep`. The first job's archive, which held that row as it was released, was then lost. | A new `offenders --all` set `_keep`, even without a `verify`. So the proposed check before a repair exists. Only the saved file stays as it was, and the repair that reads it makes no request to shardproof. |

## Cases that lose no row

| Case | Why it looks sound |
|---|---|
| A row without a list comes back in a top-up. | In one world the row is one that was given up, and in the other it is new. Only a sum of its hash with others is left, which says nothing of one row. See [the two worlds](rows-without-a-list.md). |
| Under `unique: false`, released rows are exported and archived again. | In one world the table has the released rows still, and in the other their twins. Both give new files with equal rows on each side. Even twins of a whole export are ordinary if that is small. Only the table tells, by the transactions that wrote its rows, and a release that names it refuses. |
| A file server hides just the rows of an open erasure. | It answers like an archive from which they were deleted. The erasure closes, and audits fail once the rows show again. |
| The store hides an archive file from every listing. | Only a request for its exact name would show it, and nothing gives that name. |
| A file's bytes change under the same version. | Its listing equals that of an unchanged file. Only reading it again shows the change, which is what an audit does. See [skipping files](skipping-files.md). |
| All old control nodes run on through a recovery. | While they reach neither the work store nor a recovered node, they see what a sound cluster sees during an outage of its store. Silencing both is possible, so this one is a choice. See [the lease](epoch-lease.md). |
| A control node's disk predates a revocation. | If the work store has gone back too, or never took the notice, and no sound node answers, all that the node can reach is as it was before the revocation. See [the notices](what-a-store-can-hide.md#notices-of-revocations). |
