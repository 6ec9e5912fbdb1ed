# Tables without a unique key

In a trial with three related tables, the attachments had equal rows on both sides, and every shard was MISMATCH with 67 duplicates. `unique: false` now
compares how often each row occurs. The digests already did that, so the comparison was the small part. Most of the work was finding each place where
custody had leant on a unique key without saying so.

## The join

A key is `missing` if its archive rows are a part of its source rows. That is a question about multisets, and one key may have billions of rows.

| Option | Why it lost, or won |
|---|---|
| A count and a sum for each key | They show that a key differs, but cannot tell `missing` from `altered` when both sides have rows. |
| Cut the join by the row's hash instead of the key's | Every task would then see every key, and their parts would meet in the leader. |
| Read a large key's records once for each range of hashes | The work grows as the square of its rows. |
| **Count each row's surplus in a table that spills by hash** (`RowSurplus`) | It is one pass, and both joins share it. Equal rows take one entry, and rows that cancel before a spill take none. |

One key is still joined by one task, so a damaged key with billions of different rows is slow, and needs 20 bytes of that worker's disk for each.
A VERIFIED needs no join. The shortcut that joins uneven keys without their content is off, since the content decides the kind.

The unit tests had passed when the first trial at size failed: one key with 20 million rows a side, less two in the archive, on four busy cores with a heap of 512 MB.
After 100 s the joins had read 100 GB of scratch, and had not ended. A block of records reaches up to the next block's position, so every later slice fetched the large key's
blocks too. Such a key now gets a block of its own, with an empty one after it. The same run then took 39 s, and had read 4.4 GB at its last report. Each was run once.

Column fingerprints were combined by XOR, under which a pair of equal rows vanished. They are now added and subtracted. With unequal counts every column
differs, so such a key names none. Nor does a key whose rows have only exchanged values.

A misplaced source row is never said to have an equal copy, since that copy may belong to an equal row in the right shard. An `altered` key may have extra
rows, so it gets every advice that an `extra` one gets. `explain` is refused: it pairs a key's rows, and held all those of a table in memory.

## Files and columns in a full list

`offenders --all` now names each key's files and columns, so each record carries its file's number and 32 bits for every column outside the key. With 16 bits, a list of
100,000 altered keys would have missed a column or two. The files keep each path once, in a dictionary.

For 500,000 altered keys among a million rows of eight columns, 0.8.0 and this version ran in turn on four busy cores. They took 8.5, 9.2 and 10.8 CPU seconds against 13.3,
11.0 and 11.7. Both lists had 500,000 keys in 2.9 MB. That difference includes every other change since 0.8.0.

## The bound

Step 5 of [the proof](the-bound.md) took a row that occurs once more on one side. If every row's surplus is a multiple of 2^k, the sum of their hashes modulo
2^128 has lost k bits. But a bucket with n rows and equal counts has no surplus above n/2, so that adds N/2 to the 3.01 × N. For 2 trillion rows a side, the
bound goes from 2^-84.5 to 2^-84.3, and no hash has to change.

A difference table loses the same k bits of a 64-bit weight, and cannot name a key whose weight has over 24 trailing zeros. It only chooses what to read,
and whole buckets are then joined. The join tells rows apart by 64 bits of their hashes, and counts them exactly.

## Late rows in files

With a unique key, a source row that is in the archive has been archived. Without one, it may be a late twin of a released row. Reading the rules for top-ups showed
that each of these would pass:

| Case | What went wrong |
|---|---|
| The late rows include twins of all released ones, and only the others are archived. | The sides are equal, so the source passed as a whole export. With one released row, that takes one twin. |
| Some released files are left, and late twins make up for the others. | The same. |
| A second top-up equals the first. | The archive less its rows is the first release, and any open obligation could be a base. |
| An open erasure has listed the row. | The archive less the late twin is the remainder, and the erasure then takes the only copy. |
| The job gets another name. | Its shards owe nothing. |

Mending each path would have left the next one open. `SecondCopyRule` runs after all of them instead, and can only refuse: **the archive, less the rows of
all source files that no open obligation covers, must be a record that stands in for every open obligation.** Files are known by path and version, so
even the same bytes written again are late. Comparing counts would be simpler, but an open erasure can make an old base as large as the newest.

Certificates and checks count like releases, since somebody may delete on them. So a new export after a `certificate` needs a `withdraw` first. A blank
refuses too, and so do [other jobs' obligations](#several-jobs-on-one-archive).

An erasure's list knew a row by its key and the selecting columns. With the tenant as the key, every later row of that tenant would have been an erased
row that came back. It now takes all columns that are not redacted. Only exact twins are then confused, and they are refused.

## Several jobs on one archive

A verdict gives each archive row of its shard to one of the job's own rows. If another job owes a row there, both count on one copy, which is sound only if both mean the very same row.
The first test looked only for other jobs' releases, and only until the shard had one itself. [Twins passed](bugs/twins-pass-on-another-jobs-copy.md) in each order that it left out.

| Option | Why it lost, or won |
|---|---|
| Refuse beside any open obligation of another job | It stops a migration, the job that goes on after it, and the real job after a trial. |
| Compare the two jobs' counts | It needs equal shards and ranges, and an erasure can make an old base as large as a new one. |
| Prove the other job's digest in the archive less the late rows | It is exact, but each job has its own hash key, so both sides would be read again for each other job. It would still refuse a trial of the same files. |
| **Refuse unless the ledger shows that both mean the same rows** (`SharedCopyRule`) | It reads nothing, so the gate can repeat it whenever an obligation arrives. |

The ledger shows that in three ways: both jobs had the same source files, this job's source is the other's archive, or the other's first export was this job's archive.
The same files do not count after a release if this job names a database, since the table may have taken twins beside an unchanged export.

| The other job's obligation | Outcome |
|---|---|
| Certificate, check or release, before or after this job's own | It binds, if either job has `unique: false`. |
| A blank after a restore | It binds until that shard is verified or the blank is withdrawn. |
| Withdrawn, or ended by `forget` | It binds nothing, since nothing was deleted on it. |
| Retired | It binds nothing. The copy that is left stands for the late row, and the retired one need not survive. |
| In another range, or in another shard under the same rule | It binds nothing. |
| In this archive under another name | The gate asks a worker where both folders really lie, and refuses. |
| In another archive | The gate proves it there if this job compares its columns, since that archive may have been moved here. A waiver answers this. Other obligations are proved as last copies anyway. |

Equal rows may pass in two archives, which could later be merged into one copy. So a job's owed rows are not audited in, and do not move to, an archive in which another job's obligation binds them.

Two cases are left, which [nothing can tell](what-nothing-can-tell.md) from sound ones: a job of which the ledger knows nothing, and twins that are put into the folder of a former archive.

## Late rows in PostgreSQL

A script is safe to run again because a slice that is empty or different stops it. But twins of all rows of a deleted slice have its checksum, and a
small slice may have one row. A repeated release would have licensed them too.

| Option | Why it lost, or won |
|---|---|
| `ctid` | `VACUUM FULL` changes it, and an emptied page gives it out again. |
| Record the next transaction id at the release, and call younger rows late | Frozen rows keep their old ids, which fall among the young ones once the counter has wrapped. Sound releases of old tables could be refused. |
| **Put `xmin` into each row's checksum** | It lasts through freezing and `VACUUM FULL`, as a test shows, and a twin has another. It is no part of the row hash. |

A release now takes for leftovers only the slices whose checksum is that of the last release. If a late row has landed in one, `LeftRows` reads as many of
its oldest rows as were licensed, and the checksum decides whether that guess was right. All other rows must be exactly those certified since. The price is
that a rewrite of the table, or a restore from a dump, makes released rows late.

A slice has all rows of its keys, so its checksum cannot sort their hashes: the reader stopped at four million, and `string_agg` stops at 1 GB. Such tables
use exact sums of the four words of each row's SHA-256. Sums without a key are weaker than a sorted hash against a writer who can choose thousands of rows.
That writer would have to delete certified rows to keep the count, and to know the ids of the transactions in advance.

## What testing found

A tester (a model) compared the kinds, counts, files and columns of 68 offending keys with an answer of its own, for Parquet and gzipped CSV. Equal rows came in numbers from 1 to over 65,536, across three shards
and four files a side. All agreed. A partitioned PostgreSQL table with 4.3 million rows under one key was released, and its script stopped at two late twins. 0.8.0 refuses the job file, the certificate and the bundle.
The bound's new step holds: 3.52 × 4 × 10^12 × 2^-128 is 2^-84.3.

Three ways to lose a twin were outside the rule's sight, and are closed: [a restore](bugs/twins-of-a-lost-top-up-pass.md), [an edit of the setting](bugs/dropped-unique-setting-frees-twins.md),
and [the script that deletes from S3](bugs/equal-object-written-again-is-deleted.md).

`RandomTwinsTest` then played 50 sequences of 20 steps with three different rows: top-ups, twins, half-deleted sources, compactions, losses, erasures, acceptances and restores. No release or audit passed without a copy of each released row.
It is a weak net. With the restore's fix taken out, one sequence of 20 failed, and none at all until the test also removed the account's checkpoints. It does not look for wrong refusals.

A later trial ran the real program on MinIO, with a plain archive and with a Delta table: a missing twin, a release, late twins under two job names, a top-up, an export that was written again before
its deletion, a compaction, and the loss of one of six equal rows. Each answer was right. The plain archive needed `assume: [separate-copy]`, since its late file had the very bytes of the export.

## Counting each row once

Testers of 0.9.0 found three more ways past the rule: [a verdict as its own base](bugs/top-up-passes-doubled-late-rows.md), [a tenant in another shard](bugs/moved-tenant-twin-needs-no-copy.md), and [a table that only a request names](bugs/second-job-licenses-twins-in-table.md).
The plan was that each base should record its source files. That needed no new field, since obligations have theirs, but it was not enough: an export that is written again has other files. So a base must have passed a gate.

We first guessed that a doubled file could also hide a missing row. It cannot, since the wrong base only ever had more rows than were owed.

Two further cures were designed, and not built.

| Weakness | Cure | Why it waits |
|---|---|---|
| A writer could forge a slice's sums. | Hash a secret of the job into each row's checksum. | The checksum is also the slice's version. With a secret, two jobs on one table would never have the same files, and the slices that 0.9.0 licensed would all count as late. A second checksum would protect only the script. Sums without a secret would need thousands of bits, and so many times the server's work. |
| Twins lie in a former archive's folder. | Ask for a waiver unless a migration's source files are those of the last proof there. | Each sound migration after a compaction would need it, and one audit of that folder would take the twins for the archive, and so end the demand. |

## What remains

- Once a released row is deleted from a table, the other rows of its slice count as late. A slice's checksum cannot say which rows are old, and a record of each row would grow with the table.
- Once one of two jobs has taken late rows after a migration, the other takes none. A migration whose source is the old archive under another name is refused once its first release has moved the rows.
- Two jobs that cut the same files into other shards or pages do not count as having the same files, so the first one's certificates must be withdrawn. These three cases have [expected failures](a-trial-of-twins-and-erasures.md).
- A late row that `erase --gone` has accepted is owed, so its own source cannot be released without a second copy.
- If the table is the source, late rows in a released slice are refused. An export of them alone passes.
- An audit cannot pick owed rows by their keys from a file that was compacted with late rows of the same keys. It fails until those are verified as a top-up.
- Released rows that are exported and archived again pass as late ones, unless the table is compared. That doubles them, and loses none.
