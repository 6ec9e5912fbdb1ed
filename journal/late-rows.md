# Late rows cost what they hold

## The problem

A top-up shows by digests that the archive holds the owed rows and the later ones. It must also show that no later key is an owed one.
It did so by a join that the key index guided, and then by [a second read of every file's keys](second-computations.md#top-ups), since nothing vouched for the index.
Small files are fetched whole, so a day of late rows read the whole archive: 42 to 50 times the day's change in `command_costs.py topups`, among only 2,000 files.
Above two million later rows a shard, it joined all of the shard's keys, twice.

## Options

| Option | Why it lost or won |
|---|---|
| Keep each tenant's greatest key with the verdict | No file is needed at all, but it works only for ids that rise. A revision of an old document with a random UUID lies in the middle. It also needs a new stored format. |
| An extent of the keys for each file, as first planned | It fails for the same keys: every file of a busy tenant would be read. And the new files, whose extents hold later keys, would be read a second time, which alone misses the goal. |
| The key index alone, made trustworthy | It mistakes one key in 45,000 for a present one in each row group. So 2,000 later keys read 4% of a shard, and 100,000 read nearly all. |
| Whole fingerprints in the archive's index | It is exact, but triples the index, all of which each top-up would read. |
| **The extent first, then a confirmed index, then a read** | The extent leaves a file only the keys of its own tenants, and those are too few for false hits. |

Only the last was built.

## The design

1. `ListLater` reads the later source files again, and stores each key's first words and fingerprint, sorted by tenant. The rows must give the later digest.
2. `FindLater` goes through the records of the archive's scans. A file whose `KeyExtent` holds no later key is left out.
3. For any other file, the keys in its extent are sought in its part of the key index. If no row matches, the file is left out. If every row matches, its digest is taken from its record.
   Otherwise the matching row groups are read, and the rows with later keys are added up.
4. The sum must be the later rows' digest. If it is not, the join runs as before, names the keys, and passes a shard only after all its keys are joined anew.

## Why it cannot give a wrong pass

The sum covers a set of rows that includes every row with a later key. If its digest is that of the later rows, the set is just those rows, so no owed row has a later key.
To count a row too many can only fail. Only leaving a row out needs an argument.

| What goes wrong | Why nothing passes |
|---|---|
| A file is changed, late, lost or doubled. | The search sees the very scans that the round has compared, which cover a fresh listing exactly. The shard's digest differs before the search begins. |
| A summary, a run of the index or the later keys are lost or damaged. | Each is named by its hash. The task reports it lost, and it is made again. |
| A file's extent is wrong. | It is found twice, and carries a checksum from then on. A file with a bad checksum has no bounds. |
| The index lacks rows, has them twice, or has wrong bits. | Each segment now keeps the sum of the bits that it drops. With its rows, that must give the sum of fingerprints in the file's record. Otherwise the file is read whole. |
| A row group's number, a file's shard or a later key's fingerprint is wrong. | [Three more sums](bugs/top-up-trusts-unchecked-numbers.md) must fit: of the fingerprints that are read, of all records, and of the later fingerprints. |
| A scan had wrong factors. | That sum includes a checksum of the factors, and the search uses the job's true one. |
| A later key changes in memory. | Its checksum comes from a second look at the row, and is tested when the block is stored and after its last use. Each test of an extent or an index is made twice. |

`LateRowsTest` and `SingleErrorTest` inject these, apart from the last. **One thing rests on a single computation that had two before:** the fingerprint of the very owed row that a later key repeats.
So do that key's words on either side, between the row's hash and their use. That is the same kind of error as one in decoding the very value that is damaged, and it loses no row.

## Measured

`command_costs.py topups --count 3 --relist 3s` ran real processes on four cores of a busy machine: three control nodes, two workers and a mock S3. The archive has 30 days.
Each day a tenth of the tenants get a file, and a fiftieth are compacted. The figures are archive bytes read for each changed byte, on three days in a row.

| | Before | After |
|---|---|---|
| 2,000 files | 41.7, 41.9, 49.7 | 1.12, 1.06, 1.04 |
| 20,000 files, two days, with the mock taken for Amazon | Not run | 1.07, 1.09 |

Each series ran once. Its revisions rise with time, so the extents do most of the work there. Only tests cover keys that lie between the owed ones.

Finding the extents twice costs each archive row of a first scan 1.4 ns, timed in a loop with one constant and two plain key columns. Our first loop went through the dictionary's indexes for all columns, and took 10 ns.
A column with a dictionary of several values still takes that loop, at about 5 ns.

## What is left

- **The later source rows are read twice.** A source scan keeps only fingerprints, and the extents need the keys' own words.
- A file that mixes owed and later rows has its matching row groups read a second time. That is the excess over 1.0 above.
- Random keys in files that mix many tenants get no help from extents. Beyond some ten thousand later keys a shard, all their keys are read, as before. Where the search would take longer than a join, it [gives up](bugs/top-up-sorts-keys-for-each-file.md).
- The search reads every file's record, and a day's scans still rewrite the summaries that they touch. Both are traffic of the work store that grows with the archive.
- Accepted rows, rows under an open erasure and a stopped script's table still have all their keys joined, since nothing shows that their keys are unique.
