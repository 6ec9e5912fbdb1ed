# A table in the place of a listing

## The problem

The [planners](table-planners.md) give a table's logical files in no order, in parts that may run anywhere. Everything after a listing expects spans of
sorted paths, and assumes that a file alone decides its rows. Nothing that grows with the files may pass through the leader.

## The shape

One worker resolves the table. Each part is planned into sorted runs in scratch, and the leader holds their counts to the snapshot's totals. The ordinary
listing tasks then merge their range of the runs, refuse a path that comes twice, and look the files up in the store. Chunks, manifests and `InvalidationRule` are unchanged.

| Decision | Options, and why |
|---|---|
| The details' hash is a suffix of the version. | A new field would have needed a new page format, and a change wherever versions are compared. A forgotten `physical()` asks the store for a version that it lacks, which refuses. |
| The format is one of the archive's side settings. | Homes, terms, bundles and the ids of scans hold those already, so none can forget it. |
| A scan keeps its chunk's list, which has the details. | Putting them into the summary would have every merge and inheritance read them. |
| A damaged table fails the listing, and voids every verdict. | Listing it as empty would void too, but would drop all its scans, so that restoring one file cost a whole read. |
| Each listing reads the metadata again. | That is the only check of its bytes, and the only way to see that a delete file is gone. At first it also planned again, which [it now spares](table-speed.md). |
| Each question about expiry resolves the table by itself. | The listing's state could have been handed on, but another job's home has no listing. |
| Only a catalog on loopback is pinned. | Any other URL is in the job, and names the same place on every node. |
| AWS keys sign only for the store's host, or Amazon's own for that service. | Otherwise a job file could send a worker's session token anywhere. |

## False passes that the wiring would have had

Each is in [false passes](../src/test/false-passes.md) with its test. We found these by reading every use of a file's version:

- A proof by unchanged files compared only SHA-256, which a DELETE leaves as it is.
- An identity covers only the job's columns. An obligation with a further column is therefore never proved by unchanged files or a kept sum, but by a new plan.
- A home that was recorded as a folder can be converted to a table in place. So a folder with a table's log proves nothing until its job gives the format.
- Files were looked up in their own folders, which a symbolic link could lead to the source. They are now looked up from the root.

A test against Spark by someone who had not written the code found more, all in files that were imported and not written by an engine. We had assumed that the two
formats widen types alike.

| Stored | Table | We read | Spark reads | Now |
|---|---|---|---|---|
| `DECIMAL(9,2)` | Iceberg `decimal(12,4)` | 1.25 | 0.0125 | `read-back` |
| `UINT8` | Delta `byte` | 200 | -56 | `read-back` |
| `UINT32`, or a wider precision | Iceberg | The value | It fails. | `read-back` |
| INT96 in the legacy calendar | Iceberg | 0001-01-01 | 0000-12-30 | Read as Spark reads it |
| INT96 with nanoseconds | Iceberg | All digits | Microseconds | `value-invalid`, in Delta too |

Two races refused sound tables. A vacuum that removed a Delta version under its plan looked like an absent table, and a writer removes `version-hint.text` for a moment at each commit.

## The scan

`ScanBenchmark` reads the same bytes in turn as a folder's and as a table's, with their SHA-256, on one thread. The files have a million rows in nine columns, among them
a float, a decimal, a timestamp, a dictionary and texts that share their first 25 bytes. The machine's load was 25 to 75 on 32 cores.

| Check of the bounds | Folder | Table | Ratio |
|---|---|---|---|
| Each value by its first two words, and else encoded | 5.03 s | 8.50 s | 1.69 |
| By the batch, each dictionary once, and floats, decimals and long texts without encoding | 4.99 s | 5.40 s | 1.08 |

So the earlier 1.13 was true only of easy columns. These changes were timed together, once. Bucket partitions, fields of structs and batches with deleted rows
still take the slow way, and were not timed.

## Planning a million files

`LargeTable` writes a million one-row files in 1,000 folders, with statistics for nine columns. Each commit touches every folder. `PlanBenchmark` lists them on one thread, warm, at a load of 25 to 75.

| Step | Iceberg, plan + merge | Delta, plan + merge |
|---|---|---|
| Each part looks up its own files, from the root (63d5215e). | Not done in 280 s | Not done in 280 s |
| Each range looks up its files after the merge. | 21.7 + 11.0 CPU s | 18.9 + 10.3 CPU s |
| Runs are sorted by bytes, and lookups use a hash set. Details were also written as JSON arrays. | 20.1 + 8.0 CPU s | 17.6 + 8.5 CPU s |

A part's files lie all over the table, so in S3 each part would have listed most of it. Now the requests are about those of a folder. The 14 parts leave 325 MB in scratch, and 6 KB at the leader.
The arrays were taken out before they were committed, because Jackson cannot read a recursive record in that shape. So today's figure lies between the last two lines.

**The goal of 7 to 8 seconds is missed.** The prototypes only parsed the metadata, which is a seventh of Iceberg's samples here. No other step dominates: lookups take 17%, comparing paths 15%,
claims 13%, JSON 12% and compression 8%. A binary form of the details, written straight from the manifest's bounds, is the next thing to try.

The launcher then verified that table with `--state` on four cores, beside the same files as plain folders, once, at a load of 50 to 140. Files of one row show only the cost of a file, so 1.1 is missed here too.

| Command | Folders | Iceberg |
|---|---|---|
| `verify` | 117 s, 143 CPU s | 228 s, 322 CPU s |
| `certificate` | 17 s, 15 CPU s | 38 s, 66 CPU s |
| `check` | 26 s, 17 CPU s | 32 s, 69 CPU s |

## What does not scale yet

- Each range opens every run that overlaps it. That is quadratic, and beyond some tens of millions of files needs a real shuffle.
- Another job's gate plans a home on one worker, as it lists a folder on one, and holds each file's name.
- A worker holds all commits since a Delta checkpoint, and no budget counts them.
- Every listing reads every delete file again.

## What a verdict is bound to

A verdict is bound to *logical files*. Each is a data file with its deleted rows, partition values and statistics, the fields of the compared columns, and the table's UUID.
In a manifest, the hash of these follows the file's version after a `+`. A certificate states the snapshot or version as `archiveSnapshot`, but does not depend on it.

The rules on [expiry](../docs/stores.md) cover metadata and delete files too. Each listing reads all of the table's metadata again, but parses it only if it has changed. The work store keeps about 320 bytes a file for that.
