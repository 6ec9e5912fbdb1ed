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

`LateRowsTest` and `SingleErrorTest` inject these, apart from the last.

### The keys' words and fingerprints

At first, two values [rested on one computation](bugs/top-up-trusts-one-computation-of-a-key.md): the fingerprint of the very owed row that a later key repeats, and that key's words after the row's hash.
We had taken that for the same as an error in decoding a damaged value. It is not, since the digest shows any error in decoding an owed row.

| Option | Why it lost or won |
|---|---|
| Keep each verdict's sum of fingerprints, which its source has vouched for | It costs a scan nothing. But earlier releases have no such sum, and each erasure would end it, so those shards would have all their keys read. It does not cover the words either. |
| Find the extent before the hash | It covers the archive's words, but no fingerprint. |
| **Compute the fingerprints before the hash, and again after the last use of the keys** | If both agree, the words were the same throughout, and so were those that the hash had. It stores nothing and reads nothing. |

The argument needs the hash to depend on each word, and two cases did not. The hash keeps the terms of a dictionary's entries, so it missed a later flip in one. It now takes an archive's key columns from the copy that the fingerprints use.
Only the first column keeps its terms, since its first fingerprints are kept from the same moment. And the hash takes a long value from its bytes, and skips a short one's second word, so those words are checked against the value.

Two savings pay for this. An extent no longer goes through a dictionary's indexes or a short value's empty second words. And a key whose second column is a UUID no longer computes a mix that its bucket never used.
They were not timed apart. The table has the nanoseconds for a row of four narrow columns, from a Parquet file in memory to the summary. Each figure is the best of 350 scans of 50,000 rows, in each of three runs on a busy machine.

| Key | Vectors | Archive before | Archive after | Source before | Source after |
|---|---|---|---|---|---|
| Tenant, UUID, revision | AVX2 | 56.2, 56.7, 77.5 | 55.4, 56.6, 61.4 | 44.1, 46.0, 65.2 | 44.9, 44.8, 49.5 |
| Tenant, id | AVX2 | 47.5, 46.4, 66.7 | 48.0, 51.7, 47.4 | 41.5, 41.9, 58.9 | 41.1, 46.9, 42.4 |
| Tenant, UUID, revision | AVX-512 | 38.3, 51.2, 58.8 | 38.2, 40.2, 53.2 | 32.6, 41.4, 48.2 | 31.3, 31.8, 42.4 |
| Tenant, id | AVX-512 | 32.5, 42.1, 47.0 | 32.9, 37.8, 33.1 | 29.3, 36.6, 42.3 | 29.4, 34.4, 29.4 |

The best runs differ by about a nanosecond at most, either way. Keys of text were not timed. They pay for a whole second pass, and save less.

A tester (a model) then looked for sound keys that the new checks would refuse. It ran real top-ups of 300 rows on 12,000 released ones, for twelve kinds of key: text of five patterns of length, UUIDs as bytes and as text,
decimals, timestamps, bytes that end in zeros, negative integers and floats. Each stood in one of three places: alone, before a tenant or after it. Files were written with and without dictionaries.
All twelve passed, and all were refused when one late row repeated an owed key. The trial flipped no bit in memory and timed nothing.

## Measured

`command_costs.py topups --count 3 --relist 3s` ran real processes on four cores of a busy machine: three control nodes, two workers and a mock S3. The archive has 30 days.
Each day a tenth of the tenants get a file, and a fiftieth are compacted. The figures are archive bytes read for each changed byte, on three days in a row.

| | Before | After |
|---|---|---|
| 2,000 files | 41.7, 41.9, 49.7 | 1.12, 1.06, 1.04 |
| 20,000 files, two days, with the mock taken for Amazon | Not run | 1.07, 1.09 |

Each series ran once. Its revisions rise with time, so the extents do most of the work there. Only tests cover keys that lie between the owed ones.

Finding the extents twice costs each archive row of a first scan 1.4 ns, timed in a loop with one constant and two plain key columns. Our first loop went through the dictionary's indexes for all columns, and took 10 ns.

## What is left

- **The later source rows are read twice.** A source scan keeps only fingerprints, and the extents need the keys' own words.
- A file that mixes owed and later rows has its matching row groups read a second time. That is the excess over 1.0 above.
- Random keys in files that mix many tenants get no help from extents. Beyond some ten thousand later keys a shard, all their keys are read, as before. Where the search would take longer than a join, it [gives up](bugs/top-up-sorts-keys-for-each-file.md).
- The search reads every file's record, and a day's scans still rewrite the summaries that they touch. Both are traffic of the work store that grows with the archive.
- Accepted rows, rows under an open erasure and a stopped script's table still have all their keys joined, since nothing shows that their keys are unique.
