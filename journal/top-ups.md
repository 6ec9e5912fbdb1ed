# Top-ups, and picking rows by their keys

## The problem

One backdated row made a released shard red for good. The only way on was a whole new export, and the database no longer has the released rows. The manual's way round that,
a job of another name, passed 500 rows that were really lost.

## Showing that no key repeats

The digests show that the archive holds exactly the later rows and a base. They do not show that the two share no key, and the archive's key index is only a filter.

| Option | Why it lost or won |
|---|---|
| Index all keys of the archive's shard, and check them like a source's | It reads the key columns of 13 billion rows for five late ones, and needs a second way of settling colliding fingerprints. |
| Count the archive rows that have a later fingerprint | A million later keys meet one of 13 billion by chance once in 1,400 top-ups, and that shard would then be refused for good. |
| **Name the later keys, and let the drill-down join the archive alone** | Chosen. A base that a verdict gave has unique keys, so only a later key can repeat. The index names its row groups, and the join compares real keys. |

The first two were judged on paper, and not built. The chosen one needed only a task that turns an index into leads. With the source added, the same join names the later keys of a top-up that fails.

It joins all of the shard's keys if there are over two million later rows, or if nothing shows that the base's keys are unique. That is right, but it writes every key to scratch, and was not run on a large shard.

## What is stored

A verdict's source keeps the digest of *all* its files, and a top-up adds the two parts. Replacing that digest with the later one would have been shorter, but released files that are read again
are held against it, so every top-up beside remaining files would have contradicted itself.

A failed top-up is REFUSED, and not MISMATCH. Its true list would call every released key `extra`.

## A false pass that the first test caught

Unchanged source files used to prove a record. A top-up's files do not hold its base, so we first allowed that only between top-ups with the same base. Take a release R, a released top-up R + A whose file
remains, and an archive that loses A and gains B. The archive is then R + B, the bases agree, and the unchanged file "proved" the lost release. We had argued that an unproved release would
stop this, and overlooked that it was the very release being proved.

Now the digests decide. A record's *rest* is its digest less that of its source files, and unchanged files count only for a verdict with the same rest.

## During an open erasure

The first version applied open erasures to the whole archive, and sought repeats only among the later keys. A tester got two wrong VERIFIEDs from that. A redaction made an altered late row equal its source,
and a selected row could be there twice. Now erasures apply only to rows without a later key, and all keys are joined while any row is still to be erased.

## Picks 3 and 4

A verdict names the runs of its source's key index, or of a top-up's later keys. A proof may then pick the rows with those keys, or all others. Scratch keeps the runs while an obligation
that no release holds can use them, for the obligation and its three latest heirs. A lost run only makes the pick find nothing.

- **Keeping a release's index for good** lost. At 7 bytes a row it would take 14 TB for the target's table, to spare an operator who exports a whole released shard again from exporting only its later rows.
- **Each task holds its keys in memory,** and reads its files once for each share of them. So a source of over 268 million rows has no such pick. Its way out is a top-up.

## Refusals that were reviewed

| Refusal | Outcome |
|---|---|
| Later rows were compacted with certified ones, and the source was replaced | Gone, by pick 4 or a top-up |
| The next month's file arrives in a released month's source folder | Gone. It is a top-up without rows. |
| A chain of jobs has moved the rows | `audit` reads the new home afresh, and its record names it. Falling back on a proof at the home lost, since that believes file versions and would pass rot. `verify` still refuses, because a certificate is about `archive.path`, but it no longer calls the rows lost. |
| A released source's disk is unmounted | It stays. A failed mount looks the same, and passing would report "released, no files left" of a disk that holds late files. |
| The work store is wiped while an old release is half deleted | It stays. Only a 40-bit fingerprint of each file is left, and no checksum, so printing on it could name a late file. |
| A former order of more than 8 columns | It stays. The ledger has only a hash of the order, and 12 columns have 479 million. |

## The whole rule

A source's *later rows* are those of all its files that no open release
covers at their present version. The shard is VERIFIED as a *top-up* if the archive holds exactly those rows and a *base* of rows that it already owed, and no key repeats there.
A compaction in between does no harm. If it fails, the reason names the first few later keys that differ.

`sourceRows`, `source.rows`, `--live-rows` and the database's check then count only the later rows. `release` prints their files, and any released ones that remain.

The third and fourth picks need the source's key index. Scratch keeps that until the rows are released, if they are at most 268 million. Once their source's [key index](../docs/proof.md#after-a-release) is gone, owed rows cannot be told from later ones with which they were compacted. A whole new export then does not prove them, but a top-up does. Another job's gate has no such index, so it moves no home of such rows.
