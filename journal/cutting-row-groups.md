# Sharing one row group among threads

**Problem.** Threads shared a file by its row groups, so a 5 GB file with one row group took 33 s on one core, against 10.5 s as 50 files.

## Options

| Design | Why, or why not |
|---|---|
| Helpers decompress pages ahead of one reader | No check would change, and lists would gain too. But the codec is two thirds of a wide row's time and a fifth of `columns`', so it could use three cores at best. Not built. |
| A thread for each column | One column of text often has nine tenths of the bytes. Not built. |
| **A run of rows for each thread** | Chosen. A second read could already pass pages by their headers. |

## Keeping the checks

Each page is decoded to its end by the thread that has its last row, so every check of a page stands. Three checks span pages.

- **An exact bound must be held by some row.** The threads add up what they have seen, and the one that completes the chunk's count reports.
- **A nested column's leaves must end a row together.** Only the next row shows that, and the next thread would pass over a surplus. So each thread assembles one row more than it hands over.
- **A declared order** needs more than an overlap of one row, because of NaN. An archive's row group that declares one is not cut.

A row group also stays whole if it has under 48 MB, or if each thread would decode over an eighth of it again. That counts dictionaries, one page of each column, and all leaves within lists, whose rows only
their levels can count. Files of Iceberg and Delta tables stay whole since their counts go by row group, and so do an archive's under a `range`, where a part outside the range may be read again by fewer columns.

`Tables.read`, on which most of the reader's tests and its fuzzer rest, now also reads its file in two to four parts. It requires the same rows, and a fault exactly if the whole read has one.

## Helpers that come late

The first version took its helpers when the file began. With one large file on each side, the first took them all and the second had one core to its end, so the job gained nothing.
A file of 192 MB or more is now cut into parts of about 96 MB, at most four a core. Each thread takes the next part, and then calls in any helper that has become free.

## Measured

@@GIANT@@

What stays on one core is the file's SHA-256 and its confirming read, about a second for each GB.
