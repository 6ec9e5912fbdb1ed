# The seam for inputs

## The problem

A scan is reused, and a verdict stands, for as long as its files keep their paths, sizes and versions. That is right only while a file
alone decides its rows. In a table, a new deletion vector or a swap of two columns' names changes the rows and touches no data file, so the
old scan would be reused and the shard would pass falsely. A slice of a database has no file at all. The review of 0.6.0 found this by
reading `ScanCache`, before any table was read.

## What was built

An `Input` has four steps, and each may run in another process.

| Step | Folders | Tables |
|---|---|---|
| `snapshot` pins a state and cuts its planning into parts. | One range for each top folder. Nothing is pinned. | The current metadata, cut by manifests or by a checkpoint's row groups |
| `plan` visits one part's splits. | A listing | The part's live files, with their deletes resolved |
| `roleOf` says what a split is to the job. | `Layout.classify` | Always archive data |
| `open` gives a split's rows. | The file, with its path's values | The file by field ids, without its deleted rows |

A `Split` is a `StoredFile` and a text of *details*. Its identity is that file with the SHA-256 of the details appended to its version.
A folder's details are empty, so its identity is its file, and no task id or manifest has changed.

**`open` is given the split and nothing else of the input's state.** So the identity covers whatever can change the rows by construction:
a planner cannot use a fact that it forgot to hash.

## Options

None of the losing options was built, so there are no figures for them.

| Option | Why it was or was not taken |
|---|---|
| Each input computes an identity from the facts that it thinks matter. | A forgotten fact is a false pass, and only a test that thinks of the same fact finds it. |
| The details name a table's delete files, and the scan reads them. | The splits are smaller. But rewriting delete files would void every verdict although no row changed, and the scan would have to confirm several files' bytes. |
| **The details hold the deleted positions.** | Taken. Planning reads each delete file, which it must do anyway to hash the positions. A vector costs at most an eighth of a byte for each row, and a third more as text. |
| The input fetches its own bytes. | Two agreeing reads, block checksums and memory budgets are the same for every file, and live in `InputReader`. So the worker fetches, and `open` takes the confirmed bytes. A database ignores them. |
| `open` returns hashed rows. | The scanner's range, placing and second reads would be written once for each input. `RowSource` gives batches of columns instead. |
| A part is opaque bytes. | A type parameter costs nothing, and the contract checks that each part survives JSON. |

The details are 1.7 KB for a file with statistics of nine columns, and about a third of that is the binding of columns, which every file of a
table repeats. Sharing it would have needed a second object that `open` may read, which is the hole that this design closes.

## The contract

`InputContract` runs against folders, Iceberg 2, Iceberg 3, Delta and databases. Its central test plays the scan cache: it keeps each split's rows
under its identity, deletes, updates and appends rows, and requires the kept rows to equal the truth after every step. The tables' fixtures
never rewrite a data file, so an identity of files alone would fail at the first delete.

## What is behind the seam

`Lister` lists through `FolderInput`, and first reads, second reads and former readings open their rows through the job's `Input`.
[table-wiring.md](table-wiring.md) says how tables take the place of a listing.

One thing changed for folders. When a file that does not fit the job is probed for rows within the range, the probe now asks for the
file's content anew, so a large file briefly holds a second buffer of blocks.
