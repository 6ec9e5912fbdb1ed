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

A row group also stays whole if it has under 48 MB, or if its cuts would together have over a quarter of it decoded again. That counts dictionaries, one page of each column, and all leaves within lists, whose rows only
their levels can count. Files of Iceberg and Delta tables stay whole since their counts go by row group, and so do an archive's under a `range`, where a part outside the range may be read again by fewer columns.

`Tables.read`, on which most of the reader's tests and its fuzzer rest, now also reads its file in two to four parts. It requires the same rows, and a fault exactly if the whole read has one.
The fuzzer found one difference, which we kept. A read's first fault ends its checks, so a later part may meet damage that the whole read no longer looked for. The same holds among row groups.

The first limit on repeated work was an eighth for each thread, which on 32 parts would have allowed four times the work. The runs below showed that the cost grows with the parts.

## Helpers that come late

The first version took its helpers when the file began. With one large file on each side, the first took them all and the second had one core to its end, so the job gained nothing.
A file of 192 MB or more is now cut into parts of about 96 MB, at most four a core. Each thread takes the next part, and then calls in any helper that has become free.

## Measured

These are cold runs in turn on a busy machine, with 4.8 million `wide-time` rows in 1 GB on each side. The 5 GB file was not timed again, nor any run on more than 4 cores, so the gain on many cores is unmeasured.

| | Wall seconds before | After | CPU seconds before | After |
|---|---|---|---|---|
| One row group on each side, 4 cores | 9.9, 10.2, 8.4 | 8.5, 7.4, 7.3 | 20.8, 21.8, 18.7 | 25.8, 22.1, 21.9 |
| One row group against 60 files, 3 cores | 9.6, 11.5, 10.1 | 9.1, 8.3, 8.4 | 18.5, 22.0, 19.9 | 23.9, 22.3, 22.5 |

So the cores are busier, 2.7 of 3 against 1.9, and the job takes about an eighth more CPU time. We did not profile that. Each of the ten parts decodes the dictionaries and one page of each column again.

What stays on one core is the file's SHA-256 and its confirming read, about a second for each GB.
